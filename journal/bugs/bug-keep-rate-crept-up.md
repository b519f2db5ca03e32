# The keep rate crept up under long validations

**How it showed.** Trainers trained for 5 s in every 20, under three times what they took. The keep rate rose from 0.33 to 0.93 in 40 s, and then fell back, so some steps were kept nearly three times as much as others.

**Who found it.** `test_validations_hide_no_overload`, with one set of draws.

**Cause.** Starved trainers cannot measure their intake, so when the stock runs dry the leader tries ever larger ones. It goes by the least stock of the last step, and a pause counts as the step. So one dry moment, at the end of a spell of training, raised the supply all through the next pause.

**Fix.** Trainers whose usual pause is a whole period are not probed: they measure their intake on what has gathered in it. In three seeds the rate stayed between 0.32 and 0.39.

**Not chosen.** To probe only while the stock is dry at that moment. That would slow the probe for every run with long steps.

**Cost.** After a thinning, such a run's reserve comes back only at the usual pace, over six periods.

**Test.** `test_trainers_that_run_dry_between_long_pauses_are_supplied_by_the_intake_that_they_measure`.
