# Bug 363: corrected first weights were ignored

**How it showed.** A script loaded the wrong pretrained weights, and failed at its first batch. Corrected and run again, it was handed the wrong ones from checkpoint 0, with no warning.

**Who found it.** Independent review and testing.

**Cause.** Only another shape counted as a [corrected model](bug-723-corrected-model.md). A trainer with other weights alone was a joiner like any other.

**Fix.** In a run that has never trained, a leader that has seen no trainer hold the first weights takes those of a new trainer, if they differ. They become the next version, by the swap of bug 723. Once a trainer holds them, all others load them, since trainers often draw their own at random.

**Cost.** One more field in `Assignment`. An untrained run that is started again with weights drawn at random takes the new ones, and so a version number.

**What stays.** While the keepers go on running, a new trainer with the same model loads the first weights that the run has. It cannot be told from one that joins late, or was restarted, with random weights of its own. Stop the run and start it again.

**Test.** `test_a_run_that_is_started_again_untrained_takes_corrected_first_weights` in `tests/system/test_corrected_model.py`.
