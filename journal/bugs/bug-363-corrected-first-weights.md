# Bug 363: corrected first weights were ignored

**How it showed.** A script loaded the wrong pretrained weights, and failed at its first batch. Corrected and run again, it was handed the wrong ones from checkpoint 0, with no warning.

**Who found it.** Independent review and testing.

**Cause.** Only another shape counted as a [corrected model](bug-723-corrected-model.md). A trainer with other weights alone was a joiner like any other.

**Fix.** In a run that has never trained, a leader that has seen no trainer hold the first weights takes those of a new trainer, if they differ. They become the next version, by the swap of bug 723. Once a trainer holds them, all others load them, since trainers often draw their own at random.

**Cost.** One more field in `Assignment`. An untrained run that is started again with weights drawn at random takes the new ones, and so a version number.

**What stays.** While the keepers go on running, a new trainer with the same model loads the first weights that the run has. It cannot be told from one that joins late, or was restarted, with random weights of its own. Stop the run and start it again.

**Test.** `test_a_run_that_is_started_again_untrained_takes_corrected_first_weights` in `tests/system/test_corrected_model.py`.

**Tried by a second tester.** A stager offered only its first waiting trainer's weights. If that one hung, the others on its node waited for ever, where they used to load the run's. A trainer that hangs when asked to save is now passed over, after `lost_after_s`.
The test is in `tests/protocol/test_first_weights.py`. A change of leader, or a restart of a trainer or stager, during the swap led to no hang.
What stays is shown by `tests/known/admitted/corrected_first_weights_are_ignored_while_the_keepers_run.py`.

**Tried and undone.** For a while the leader forgot a holder once every stager had said that none was left, which ended what stays. A second tester then killed, on real processes, the only trainer that had loaded pretrained weights, before its first update.
The next trainer's random weights replaced the committed ones: the final weight was -0.074 in place of 1000, and the audit passed. One ordinary crash that loses a commit is worse than a correction that needs a restart, and the run cannot tell the two apart.
`test_they_outlive_their_only_holder` in `tests/protocol/test_first_weights.py` now guards that. The first fix also caused bugs [242](bug-242-joiner-replaces-first-weights.md) and [765](bug-765-hung-first-batch-holds-newcomers.md).

**Ended** by [first and replaced weights](../first-and-replaced-weights.md). Its tests are now in `tests/protocol/test_first_weights.py`.
