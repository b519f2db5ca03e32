# Lightning's `broadcast` and TorchMetrics saw one trainer

**How it showed.** Independent review and testing. The guide admitted it (N22). A sum gave 5,864 rows for 11,728.

**Cause.** The strategy inherited `broadcast`, and TorchMetrics found no process group.

**Fix.** A script's `broadcast`, `barrier` and `reduce_boolean_decision` are refused once training has begun, and so is `compute` on a metric that training has fed. No trainer waits for another, so they cannot be made right.
Refusing every module with a metric would have ended the common use, of one value for each batch. In a team, a validation's metric was summed over teammates that had each run all of it; it no longer is.

Three leads were bugs too, and are fixed: a main trainer that leapt over `every_n_train_steps` saved nothing, a logged `x_step` was dropped beside `x`, and a value from a skipped batch went to the next version.

**Test.** `tests/system/test_frameworks_among_others.py`.
