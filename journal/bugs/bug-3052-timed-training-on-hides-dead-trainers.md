# 3052: timed training on succeeds though its trainers died

**How it showed.** With `train_on_s = 60`, the only node died for good 4 s into training on, and the run was `Finished`, twice in two runs. With `train_on_versions` it is cut short. Nothing committed was lost.

**Who found it.** An independent check of a record of requests under faults.

**Cause.** By reading: `Shutdown._has_trained_enough` takes the time as served once one version survives, and is asked before the stall, which takes `wait_for_node_s` and 30 s more.

**Fix.** None was tried. Time in which no trainer is active should probably not count as served.

**Test.** `tests/known/faults/timed_training_on_hides_dead_trainers.py`, which is expected to fail.

**Ended.** Only seconds that a version followed now count: see [the journal](../success-on-committed-facts.md).
