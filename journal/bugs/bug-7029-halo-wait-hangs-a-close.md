# Bug 7029: a team in a halo exchange hung at its close

**How it showed.** One of three trainers closed while the others were in `request.wait()` after `batch_isend_irecv`. All hung, and nothing was committed.

**Who found it.** Independent testing.

**Cause.** [The stand-in](bug-1011-teams-close-before-the-commit.md) knew a collective by the module of the top frame. `Work.wait` is native, so that frame is the script's. Trainers at a wall send less, so the counts of collectives did not help either.

**Fix.** A loop that stands still on a line that names `wait` counts as being in a collective too.

**What else was considered.** Any standstill at all would take a long rollout for a stuck loop again. A `wait` under another name is still missed.

**Cost.** None.

**Test.** `test_a_native_wait_may_be_a_collective_and_other_native_calls_are_not`.
