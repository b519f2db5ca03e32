# Bug 8037: a version lost metrics if its trainers gave over 16 names

**How it showed.** Two trainers logged an error for each regime in their batches. By version 73, a plateau that watched `train_loss` had made 13 steps.

**Who found it.** Independent testing.

**Cause.** The bound of one gradient was also that of a pool, which kept the first 16 names of the alphabet.

**Fix.** A pool keeps 256, and beyond that those with most samples. So a name that every gradient has is never lost, from the version or from the 16 curves that `status` keeps.

**Options.** With no bound, 512 trainers could put 8,192 names in each assignment. Choosing 16 by weight would save the plateau, but a node could drop a name that the leader keeps, whose mean would then lack that node.
That can now happen only on a node whose own trainers give over 256.

**Cost.** A decision can be about 20 kB, if trainers give so many long names.

**Test.** `test_a_version_has_the_names_of_many_trainers_and_always_one_that_all_give` in `tests/protocol/test_annotation.py`.

**Ended** by [a later change](../comparing-checkpoints.md), whose tests have replaced its scripts.
