# Bug 613: another user can take a stopped role's name

**How it showed.** A second user bound the socket name of a feeder that had stopped. The feeder then exited with an error at every start. That user got no data.

**Who found it.** An independent tester.

**Cause.** `Run.local_address` gives the same abstract name at every start, and such a name has no owner. A keeper's TCP ports can be taken in the same way.

**Fix.** None yet.

**Test.** `tests/known/security/squatter_keeps_a_role_down.py`, which is expected to fail.
