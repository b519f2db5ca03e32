# Bug 345: `stop` said that a run had closed, when its keepers were only silent

**How it showed.** In two ways, each with keepers that did not answer for a second. Where a `move` had left copies, `stop` took the close before the move for its own.
And with a directory out of sight, it took keepers that fell silent or died while `closing` for ones that had exited. It exited with 0.

**Who found it.** Two independent testers, one way each.

**Cause.** It believed any closed commit pointer on the disk, and guessed where it saw none.

**Fix.** It needs a close that is later than what it has heard. If it has heard nothing, it believes a copy that may be behind only when no keeper listens. The guess is gone: keepers stay for 1.5 s after a close, and it asks ten times a second.

**Cost.** With no disk in sight, a `stop` that is itself frozen through those 1.5 s fails after 15 s, and says that it cannot see a close.

**Test.** `test_stop_does_not_take_an_earlier_close_for_its_own` and the one after it, in `tests/ledger/test_reading.py`.

**Tried by a second tester.** With no disk in sight, `stop` saw the close, also with one keeper of three dead or frozen.
There is one more cost. On a machine that has only one keeper's directory, stopping a run that has closed already fails after 15 s while another keeper's machine is silent. It used to succeed.
