# Bug 520: Accelerate never opened its trackers

**How it showed.** A script guarded `init_trackers` with `is_main_process`. Nothing was logged for the whole run.

**Who found it.** A tester from outside.

**Cause.** Before the loop, `is_main_process` was false on every trainer.

**Fix.** It is true there on every trainer, since any may become the main one. Trackers still open only when that one first logs.

**Cost.** Other set-up that it guards runs on every trainer, and again on a restart.

**Test.** `test_accelerate_does_the_main_trainers_set_up_before_the_loop` in `tests/system/test_script_takes_effect.py`.
