# Bug 5015: the first resume of an unnumbered run ignored a new schedule

**How it showed.** A run of 283ceb9 was resumed with another `gamma` and `restart_schedule=True`. It trained at 2.6e-28 for 0.01.

**Who found it.** Independent review and testing.

**Cause.** The migration compared only the scheduler's keys and first rates, and then noted the script's schedule and request as already in force.

**Fix.** It now notes what the checkpoint shows: its first rates, no request, and the script's schedule only if the arguments agree. The rule of every other resume then decides.

**Cost.** None. Such a run may now also lose its scheduler, or gain one, as later ones can.

**Test.** `test_another_schedule_is_treated_alike_in_every_format` in `tests/trainer/test_sources.py`.
