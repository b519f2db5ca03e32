# Bug 2105: a stager handed on only 256 MB to each heir

**Who found it.** Independent review and testing.

**How it showed.** A rolling restart of two stagers lost 2,153 of 2,400 used samples of 1 MB, and nothing said so.

**Cause.** A bequest had the bound that is meant for a joiner's copies.

**Fix.** It has [no bound but the heirs' room](../bequests-with-receipts.md), and what nobody takes is reported. The same run loses none.

**Cost.** The two stagers took 2.5 and 4.6 s to exit, on a busy machine, where they had taken 1.5 and 1.0.

**Test.** `test_a_bequest_is_not_bounded_as_a_joiners_copies_are` and `test_what_nobody_takes_is_reported`, in `tests/protocol/test_farewell.py`.
