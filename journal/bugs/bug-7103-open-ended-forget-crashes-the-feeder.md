# Bug 7103: `out.forget(40, sys.maxsize)` crashed every feeder

**How it showed.** The call returned, and the feeder and each successor died of a `ValidationError`.

**Who found it.** Independent review and testing.

**Cause.** A step may be up to 2**63 - 1, and the record of a call allowed 2**62.

**Fix.** Calls, orders and the command take any step that can be put. The feeder checks the entry's other words as it reads them.

**Test.** `test_a_call_with_no_feeder_is_reported_by_the_next`, in Python and C.

**Cost.** None.
