# Lightning's `broadcast` and TorchMetrics saw one trainer

**How it showed.** Independent review and testing. The guide admitted it (N22). A sum gave 5,864 rows for 11,728.

**Cause.** The strategy inherited `broadcast`, and TorchMetrics found no process group.

**Fix.** A script's `broadcast`, `barrier` and `reduce_boolean_decision` are refused once training has begun, and so is `compute` on a metric that training has fed. No trainer waits for another, so they cannot be made right.
Refusing every module with a metric would have ended the common use, of one value for each batch.

Three leads were bugs too, and are fixed: a main trainer that leapt over `every_n_train_steps` saved nothing, a logged `x_step` was dropped beside `x`, and a value from a skipped batch went to the next version.

**Test.** `tests/system/test_frameworks_among_others.py`.

**What the first fix broke,** as independent testing found. It turned off the sum of a validation's metric within a team, so teammates that shared a validation got 1 and 9 for 5. The sum is back. As under DDP, a count is then multiplied if each runs the whole.
