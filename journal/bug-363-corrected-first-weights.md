# Bug 363: corrected first weights were ignored

**How it showed.** A script loaded the wrong pretrained weights, and failed at its first batch. Corrected and run again, it was handed the wrong ones from checkpoint 0, with no warning.

**Who found it.** Independent review and testing.

**Cause.** Only another shape counted as a [corrected model](bug-723-corrected-model.md). A trainer with other weights alone was a joiner like any other.

**Fix.** In a run that has never trained, a leader that has seen no trainer hold the first weights takes those of a new trainer, if they differ. They become the next version, by the swap of bug 723. Once a trainer holds them, all others load them, since trainers often draw their own at random.

**Cost.** One more field in `Assignment`. An untrained run that is started again with weights drawn at random takes the new ones, and so a version number.

**Test.** `test_a_run_that_is_started_again_untrained_takes_corrected_first_weights` in `tests/system/test_corrected_model.py`.

**Tried by a second tester.** A stager offered only its first waiting trainer's weights. If that one hung, the others on its node waited for ever, where they used to load the run's. A trainer that hangs when asked to save is now passed over, after `lost_after_s`.
The test is in `tests/protocol/test_first_weights.py`. A change of leader, or a restart of a trainer or stager, during the swap led to no hang.

## While the keepers run on

**What was left.** A leader never forgot that it had seen a holder, so the corrected script was ignored unless the keepers were restarted too.

**Fix.** It forgets once every stager has said that no trainer there holds them. The new trainer cannot be told from one that was restarted with random weights, and need not be: nothing has been trained, and nobody has the old ones.
A holder that is only paused still counts, and so does a silent stager until it is given up. Beside a live holder, a new trainer is a joiner, as all trainers start from one trainer's weights.

**Cost.** If all trainers die before the first update and draw new weights at random, each such start takes a version number and a checkpoint.

**Test.** The last three in `tests/protocol/test_first_weights.py`. In `tests/protocol/test_corrected_model.py`, the faulty script now has the same first weights at each start, so that its assertions stand unchanged.
