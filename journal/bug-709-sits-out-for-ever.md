# Bug 709: a healthy trainer sat out a round that nobody would finish

**How it showed.** In a drain, a trainer that had begun late took so long over one step that its batch was taken back. The other trainer had left meanwhile. The first took no further batch, and the run stayed in `draining`.

**Who found it.** Independent review and testing.

**Cause.** Its session took it to be done with a round once it had submitted, even if that gradient missed while the round was still open. So the deadline that it had been given for its first try was never lifted, and it waited for the next version.

**Fix.** A miss in the open round puts the session back to where it was before the gradient. Its deadline is kept up to date again, the round may wait for it, and it is due replays like any trainer whose turn it is.

**Cost.** None.

**Test.** `tests/protocol/test_second_try.py`.
