# Bug 7027: a feeder that had signed off kept the run from closing

**How it showed.** Some nine minutes after a feeder had signed off, `open_feeders` counted it again, and the run stayed `closing` for as long as it lived.

**Who found it.** Independent review and testing.

**Cause.** The leader forgets an account 2,000 segments after its end. The feeder's next report opened a new one, and a feeder signs off only once.

**Fix.** A report says whether the feeder's signing off is in the ledger, and such a report opens no account.

**Not chosen.** To keep the account while the feeder reports. One that was cut off for as long would still have come back as new.

**Cost.** One more field in a feeder's report.

**Test.** `test_one_that_signed_off_long_ago_is_not_waited_for_again` in `tests/cli/test_feeder_leaves.py`.
