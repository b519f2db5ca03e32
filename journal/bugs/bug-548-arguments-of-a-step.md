# Bug 548: under Lightning, arguments to `optimizer.step` were dropped

**How it showed.** A module called `optimizer.step(closure=..., scale=0.1)` on an optimizer of its own, and each step was ten times too long.

**Who found it.** An independent tester.

**Cause.** The strategy took the arguments, and neither used nor refused them.

**Fix.** They are refused, with what to do instead. They cannot be passed on: a trainer also takes the steps to which it gave no gradient, and has no arguments for those.

**Cost.** Such a module must be changed.

**Test.** `test_a_step_with_arguments_of_its_own_is_refused` in `tests/system/test_frameworks_as_alone.py`.

**Tried by a second tester.** The finder's script meets the refusal, and the test fails without the fix. The guide's list of what is refused lacked this, and now has it.
