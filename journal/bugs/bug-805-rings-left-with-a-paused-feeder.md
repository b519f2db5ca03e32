# Bug 805: an ensemble's rings piled up while a feeder was paused

**How it showed.** With `memory_mb = 256`, 24 members of 32 MB ran under a stopped feeder. All their rings stayed in memory.

**Who found it.** The project's own developers.

**Cause.** An offer waits in the feeder's socket, and keeps its ring alive. Only a feeder that runs bounded such rings.

**Fix.** A member whose close [is not answered](bug-753-rank-closes-with-no-feeder.md) notes its ring's size in the run directory. Until a feeder has taken its own ring, a later member takes
its part of that sum off its share (`producer/share.py`, and the same in C), and drops the rest as `ring_full`. A feeder removes the notes as it starts, and whenever it sees a rank go.
This is in the rank, so it holds under any launcher. `headrace run` also holds the next member back once half of the memory is so taken, for up to 20 s, as it does for a feeder that is restarting.

**Cost.** A new file, `logs/headrace-*.left`. A member reads it as it opens. Samples that used to pile up are dropped, or their members start later.

**What is left.** A member that is killed leaves no note, so its ring is not counted. Each waiting ring also keeps its records, some hundred bytes a put.

**Test.** `test_members_that_a_paused_feeder_has_not_read_share_one_ring_of_memory` in `tests/producer/test_share.py`, for both libraries.

**Tried by a second tester.** Beside a paused feeder, a member at first read that file in every step, so a slow run directory blocked its puts. It now reads it only as it opens, and
so does not count members that close after that. If several run side by side, their rings may together reach twice the share.
`test_a_member_reads_the_run_directory_only_as_it_opens` shows it. The launcher's part now has a test in `tests/cli/test_ensembles.py`.
