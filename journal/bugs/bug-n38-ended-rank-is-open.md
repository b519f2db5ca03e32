# Bug N38: in an attached run, a rank that had ended long before read as `open`

**How it showed.** A rank closed, its feeder restarted, and a run was attached while the first run's keeper was paused. That run's final ledger had the rank's samples as `open`, and not as `not_offered`.

**Who found it.** The project's own list of what is open.

**Cause.** The launcher gave the first run's ledger 3 s. A reader waits just that long for silent keepers before it goes by the disk, so it never got to the disk.

**Fix.** It has 3 s beyond that wait. An ending on an old disk is still true, so the disk can only tell of too few.

**A wrong guess.** The known issue had a silent keeper as enough by itself. It is not: a feeder that has not restarted tells of the endings that it saw.

**Cost.** With a large first ledger, an attached run's launcher waits up to 6 s, and not 3, before it asks for samples.

**Two more cases.** An ending might be in no ledger yet when its feeder restarted. But it is then in the node's notes, which go only once the ledger has it. So the launcher reads the notes and then the ledger, and a new feeder tells of those that it inherits.
And a ledger might take longer than 6 s to read, and was then taken for empty. Reading again later is no cure, since by then the attached run may have had samples of a start that has ended.
So the launcher now asks for no samples until it has read it, and says so in its log.

**What is left.** Two faults within half a second: a rank ends after the launcher's reading, and its feeder files that and dies before it has seen the new run. Those samples read as `open`, which claims nothing.

**Test.** `test_the_first_runs_endings_are_read_from_its_disk_while_its_keepers_are_silent` in `tests/fanout/test_ended_before.py`.
