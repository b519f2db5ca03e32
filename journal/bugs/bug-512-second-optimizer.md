# Bug 512: the frameworks ignored a second optimizer

**How it showed.** An optimizer that took over in mid-run was ignored, and the first was stepped.

**Who found it.** Independent review and testing.

**Cause.** Neither adapter looked whether the Trainer had the optimizer that was stepped.

**Fix.** Accelerate's `prepare` refuses another optimizer or scheduler once the loop has begun. Lightning's step refuses them too.

**Cost.** Such scripts are refused.

**Test.** `test_accelerate_refuses_a_number_for_its_scheduler_and_a_second_optimizer` in `tests/system/test_script_takes_effect.py`, and `test_lightning_refuses_what_a_hook_changes_during_the_fit` in `tests/system/test_script_takes_effect.py`.
