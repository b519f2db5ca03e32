# Bug 366: `close` can return with a version that is not committed

**How it showed.** One of two trainers called `close` at version 84. It returned at 89, with 85 committed. The other was then killed, and 89 was undone.

**Who found it.** An independent tester.

**Cause.** A leaving trainer waits for the version that it had at the call, or that has its last gradient. Meanwhile it applies the others' updates.

**Fix.** None. Three ways were weighed, and none was built.

| Way | What it would break |
|---|---|
| Wait for the version that it holds by then | While others train on, that wait has no end |
| Stop applying updates at the call | If the others then die, their later versions are lost though a trainer lives, and a wrong step of theirs gets no vote |
| Load the commit as it leaves | The model changes under a script that asked only to leave, and a machine with no keeper's directory must fetch all of it |

**Cost.** None.

**Test.** `tests/known/admitted/close_returns_beyond_the_commit.py`, which is expected to fail.

**Ended.** A trainer that is leaving now applies no update beyond its own last gradient's. `test_it_goes_no_further_than_its_own_last_gradient_while_others_train_on` shows it. See [two computations](../two-computations.md).
