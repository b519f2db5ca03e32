# Bug 543: an upgrade put a Lightning run's plateau back to its first rate

**How it showed.** A run from ef7119d had cut its rate from 0.1 to 0.0001. The same script, resumed by this release, trained at 0.1.

**Who found it.** An independent tester.

**Cause.** The digest of a script's scheduler has its class's name in it. Under Lightning that class is ours, and it had been renamed, so the schedule passed for another script's.

**Fix.** The former name is tried too.

**Cost.** None.

**Test.** `test_so_does_one_from_before_lightnings_schedules_were_renamed` in `tests/trainer/test_like_pytorch.py`.

**Tried by a second tester.** The finder's script passes: a run from ef7119d went on at 0.0001. The test fails without the fix.
