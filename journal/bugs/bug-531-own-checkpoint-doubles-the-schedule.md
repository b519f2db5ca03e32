# Bug 531: a plain script that loaded its own checkpoint had its schedule counted twice

**How it showed.** On a resume, the schedule jumped from step N to step 2N.

**Who found it.** An independent tester.

**Cause.** The restored scheduler was taken for a new one, and stepped once for each version, as in [bug 517](bug-517-lightning-checkpoint-doubles-the-schedule.md).

**Fix.** A scheduler that has been stepped already, and is of the same kind as the run's, is stepped only as far as the run's has got.

**Cost.** If the script's checkpoint is later than the run's last commit, the schedule goes on from the script's. A trainer that is restarted within a launch, and loads it, is still refused for its other settings.

**Test.** `test_a_script_that_restores_its_own_checkpoint_does_not_take_its_steps_twice` in `tests/trainer/test_like_pytorch.py`.

**Tried by a second tester.** A scheduler that is no `LRScheduler` still had its steps counted twice. Its count is now taken to be the number in its state that has kept up with the versions.
The test is `test_a_restored_scheduler_that_is_none_of_pytorchs_does_not_take_its_steps_twice`.
