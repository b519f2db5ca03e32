# Bugs 7022 and N12: the rings that ranks leave behind had the wrong bound, or none

**How it showed.** With training away, six starts of a rank left 602 MB on a node that allowed 256. In an ensemble the opposite happened: members of 4 MB were dropped on a node that allowed 1,000.

**Who found it.** Independent review and testing; N12, the project's own outside check.

**Cause.** The feeder bounded left rings only in an ensemble, and there by the size of the running ranks' rings, not by the node's memory. The notes for a paused feeder had both mistakes too.

**Fix.** In every run, left rings keep what the running ranks leave of the node's memory. The feeder looks whenever it reads, and gives no grace once it has been unable to send for 2 s. Every rank leaves and reads the notes, and takes them off the node's memory, not off its `ring_mb`.

**A regression, found by a tester.** A left ring was charged all that it had reserved, so 40 KB were dropped for 150 MB of empty pages. It now gives those back first.

**Cost.** Each rank reads one more small file as it opens, on a thread. A new start's samples now push out an earlier one's when the node is full. A rank that is killed leaves no note, so its ring is not counted while its feeder stays paused.

**Test.** The last three of `tests/producer/test_members.py`, and `test_so_do_the_starts_of_a_rank_however_small_each_ring_is`. The first replaces a test that demanded N12's drops: it has the same proportions, under `memory_mb`.

**Ended.** A ring that no feeder has taken now has its size in a note from its first put, so a kill does not hide it: see [no holder and no witness](../no-holder-no-witness.md).
