# Bug 2016 (N5): peers that died before they confirmed one update undid all since the last commit

**How it showed.** Of five nodes, four trainers froze in `step` and were killed. The fifth applied the update and lived on, and all 69 versions were undone.

**Who found it.** Independent review and testing.

**Cause.** With over four nodes a replica kept no copy of the version before, since a second digest was "all but certain". That took replicas to fail one at a time. The survivor could neither repeat its step nor go back.

**Fix.** A replica copies its state before every update, at every size. The two thresholds and `keeps_copy` are gone. It also copies while it catches up, where it did not before: an update can raise there too, and [a late replica needs the copy](bug-5010-late-peer.md) to dispute a version.

**Options and wrong guesses.** Copies on only a few nodes fail when a rack takes those. Putting each settled vote on record at once costs a swap a version, and mends only bug 2014. Neither was built.

**What else came up.** With this and the other fixes of the vote, two tests in `tests/simulator/test_capped.py` failed. Their case failed on 2 seeds of 6 at cc3b1b97 too. A round that was judged in mid-sum took the links' queues from the slices that had arrived so far, 0.5 s for 0.9, and so gave up a plan too soon. Only a whole round now lowers that estimate.

**Cost.** Every trainer holds its state twice, which with Adam is three more times the model: on its GPU if that has room, or else on the host. `headrace plan` counts it. [When the copy was first measured](../two-computations.md) it took 20 ms at 25 M parameters, beside 32 ms for the step. It was not measured again, and the published figures for over four nodes are from before this fix. A slow peer can now also have the first replica of a large run repeat its step.

**Test.** `test_peers_that_die_before_they_confirm_a_version_undo_nothing`, at 5 and 12 nodes, and `keeps_no_copy` in `tests/model`. The story replaces one that required the loss.
