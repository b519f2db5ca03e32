# Bug 8031: Lightning's schedulers were stepped in another order

**How it showed.** With an epoch's scheduler listed before a warm-up by steps, the rate after each epoch was not that of Lightning alone.

**Who found it.** Independent testing, which saw it once.

**Cause.** They were stepped as listed. Lightning steps those by step, then those by epoch, and then the plateaus. It was taken for a race, but is none: it shows whenever two schedulers do not commute.

**Fix.** They are sorted as Lightning does. The saved state keeps its order.

**Cost.** None.

**Test.** `test_schedulers_are_stepped_in_lightnings_order_however_they_are_listed` in `tests/system/test_frameworks_as_alone.py`.
