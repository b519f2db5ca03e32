# Bug 731: Lightning's checkpoint had a restarted trainer refused

**How it showed.** With `ckpt_path="last"`, a trainer that restarted was refused as having another optimizer.

**Who found it.** A tester from outside.

**Cause.** The restored optimizer's state went into its fingerprint.

**Fix.** As for [bug 517](bug-517-lightning-checkpoint-doubles-the-schedule.md).

**Cost.** As there.

**Test.** `test_lightning_goes_on_from_its_own_checkpoint_after_sigterm_and_exports_its_scheduler` in `tests/system/test_script_takes_effect.py`.
