# Bug 241: under Lightning, a step hook that read the epoch parted the replicas

**How it showed.** A module clipped by `current_epoch`. One of two trainers took a second over a batch just before an epoch began, and caught up with the old epoch. The two split, and 220 versions were undone.

**Who found it.** An independent tester.

**Cause.** After an update, the epoch stayed that of the step which had made it until the next batch. A trainer that catches up applies several updates with no batch between.

**Fix.** Each version sets the epoch that the next step needs. It is put back for the rest of Lightning's own step, once the trainer's call has returned.

**Cost.** None. `on_version` now sees the epoch of the step to come.

**Test.** `test_each_update_leaves_the_epoch_as_the_next_needs_it_though_no_batch_comes_between` in `tests/system/test_frameworks_as_alone.py`.

**Tried by a second tester.** The finder's script passes, with none of 615 versions undone, and the test fails without the fix. The other system tests of Lightning's options and of scripts that do as they do alone pass.
