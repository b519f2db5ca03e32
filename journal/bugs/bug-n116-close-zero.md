# `--close 0` vouched for any close of an old run

**How it showed.** Two copies from different closes of an early release's run both answered to the number 0, with no warning.

**Who found it.** The project's own documents.

**Cause.** Naming a close removes a reader's doubts, since a close never changes. But those releases did not count closes.

**Fix.** The number 0 removes none, and the refusal advises `--at-hand`, which prints them. Numbering old closes by the log state's resumes would not have helped: nobody was ever told those numbers.

**Test.** `test_a_close_that_was_not_counted_does_not_vouch_for_a_lone_directory` in `tests/ledger/test_old_disks.py`.
