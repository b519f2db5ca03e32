# Bug 511: a second `Trainer` ignored a new rate

**How it showed.** A rate that was set between `close` and a new Trainer was put back.

**Who found it.** Independent review and testing.

**Cause.** Any later Trainer on the same optimizer was given the first one's settings.

**Fix.** It is given them only if the groups and the scheduler are as the last version left them. Otherwise its settings are its own: a run that is going on refuses them, and one that was started again adopts them.

**Cost.** A copy of the settings with each update.

**Test.** `test_a_rate_that_is_set_for_a_second_trainer_is_another_setting` in `tests/trainer/test_like_pytorch.py`.
