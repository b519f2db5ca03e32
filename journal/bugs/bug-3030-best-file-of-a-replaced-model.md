# Lightning's best file was of a model that had been replaced

**How it showed.** Independent testing. After `replace_weights`, the new model never beat the old scores, and `ckpt_path="best"` loaded the old one.

**Cause.** The list named only its run.

**Fix.** It also has the numbers of the latest `replace_weights` and retrain, and a later one ends it. Our first guard went by the names and shapes of the model, which misses a replacement with the same layers. A list of format 6 has no numbers, so it is dropped once if its run was ever retrained.

**Test.** `test_replacing_the_weights_takes_a_checkpoint_whole_and_ends_the_list_of_best_files`.
