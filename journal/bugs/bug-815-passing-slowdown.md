# Bug 815: a light load was shed if the trainers slowed down for some seconds, or if it came in bursts

**How it showed.** Trainers that were five times slower for 10 s lost a sixth of a run at half their capacity, and the scan example lost 56% of its windows.

**Who found it.** The project's own developers.

**Cause, fix and cost.** Those of [801](bug-801-light-load-is-shed.md): a load was taken for an overload before it had lasted.

**Test.** `a_busy_machine` and `bursts_up_to_the_end` of `test_a_light_load_loses_nothing_to_what_passes`, in `tests/simulator/test_fair_over_time.py`.
