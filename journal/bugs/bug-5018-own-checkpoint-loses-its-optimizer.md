# Going back to a framework's checkpoint dropped its optimizer

**How it showed.** Independent testing. With `replace_weights`, a script that loaded its own checkpoint went on with no moments, at a rate of 0.1 for 0.004.

**Cause.** A checkpoint of the script's own run gives no optimizer or schedule, since the run has later ones. Nothing asked whether the script was to replace those.

**Fix.** A checkpoint's mark also has the numbers of the latest `replace_weights` and retrain. One from before the script's state replaced the run's counts as another run's.
Asking only whether a replacement is still to come would not do: a trainer that restarted afterwards would begin with other settings than its peers.

**Test.** `test_replacing_the_weights_takes_a_checkpoint_whole_and_ends_the_list_of_best_files`.
