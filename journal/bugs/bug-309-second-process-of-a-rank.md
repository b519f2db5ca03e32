# Bug 309: a second process with a living rank's number hid its puts

**How it showed.** Rank 0 ran on one node throughout. Another rank 0 put on a second node, which died. The ledger had neither those puts nor a range.

**Who found it.** The project's own developers.

**Cause.** An incarnation that ran on both sides of a feeder's loss cleared its rank. That assumed one process for a rank, which nothing can enforce without making a rank wait.
The time of doubt also ended when the feeder was declared lost, though it might live on and take more rings (K6).

**Fix.** If any feeder ends without signing off, every rank has the range `(rank, 0, 0)`. Doubting only ranks that were seen twice would have missed a second process that was never seen.
The segment clock that cleared ranks is deleted: feeders write no `Outlived` and no `complete_to`.

**Cost.** More needless ranges: a feeder's restart now gives one to every rank, where it often gave none. So that part of K15 is not cured, and cannot be while this bug is: the keepers hear the same
whether or not a dead feeder had one more ring. The range covers only incarnations that the ledger never names, so it hides nothing, and a run with no fault has none. Feeders save a `poll` a rank an assignment.

**Test.** `test_a_node_that_dies_may_have_had_a_second_process_of_a_rank_that_ran_on_elsewhere` and its neighbours in `tests/ledger/test_unheard.py`. They replace tests that wanted no range there.
