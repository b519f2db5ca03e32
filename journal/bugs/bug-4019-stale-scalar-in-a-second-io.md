# Bug 4019: a second IO's samples kept the first step's time

**How it showed.** Two IOs wrote halves of a field, and one wrote `time`. The other's samples all had that of step 0.

**Who found it.** Independent review and testing.

**Cause.** An engine copied the kind's scalars once, as it opened.

**Fix.** It takes them anew for each step, except those that it writes itself.

**Test.** `test_a_scalar_holds_in_the_kinds_other_ios_unless_they_write_their_own`.
