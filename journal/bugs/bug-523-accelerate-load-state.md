# Bug 523: Accelerate's `load_state` doubled the schedule

**How it showed.** A script that loaded its own saved state had nearly twice the scheduler's steps after a resume. After a crash its restarted trainer was refused, and the run ended.

**Who found it.** A tester from outside.

**Cause.** As for [bug 517](bug-517-lightning-checkpoint-doubles-the-schedule.md) and bug 731: the restored optimizer and scheduler were taken for the script's first settings.

**Fix.** The prepared optimizer and scheduler mark their `state_dict` with the run, so `save_state` and a script's own `torch.save` are both covered. Before the loop, a state of the same run restores only what that run began with: nothing, or the state of another run that it once loaded. Lightning's checkpoints now carry that too, since a run that began from another's checkpoint and resumed from its own lost its place in the schedule.

**Cost.** The mark is an attribute of the saved dictionary, which plain PyTorch passes over. A state without it is taken for another run's, as before. A run that began from another's checkpoint keeps a copy of that optimizer state in host memory and in each of the framework's checkpoints.

**Test.** `test_accelerate_goes_on_from_its_own_state` and `test_lightning_resumes_a_run_that_began_from_the_checkpoint_of_another` in `tests/system/test_frameworks_as_alone.py`.

**Tried by a second tester.** Every trainer that called `save_state` wrote the same files at once, and with `automatic_checkpoint_naming` the second one raised. They now take turns by a lock, `.lock` in that folder,
as does `load_state`; numbered checkpoints are the main trainer's alone. So saves to one folder no longer overlap in time, and a trainer that freezes in one holds the others up for five minutes at each of theirs.
Tests: `test_two_trainers_that_save_to_one_place_take_turns` and `test_only_the_main_trainer_makes_numbered_checkpoints`, in the same file.
