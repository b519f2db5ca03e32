# Bug 517: Lightning's checkpoint doubled the schedule

**How it showed.** With `ckpt_path="last"`, a resumed run's schedule was ahead by the checkpoint's step.

**Who found it.** A tester from outside.

**Cause.** The restored scheduler was taken for a new one, and stepped once more for each version.

**Fix.** Lightning's checkpoints name their run. From one of the same run, the optimizer and schedulers are not restored, since joining brings later ones.

**Cost.** One more key in Lightning's checkpoints. Those that lack it are taken for another run's, and restored as before.

**Test.** `test_lightning_goes_on_from_its_own_checkpoint_after_sigterm_and_exports_its_scheduler` in `tests/system/test_script_takes_effect.py`.
