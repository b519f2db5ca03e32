# Bug 566: an optimizer's state in a closure is not refused (open)

**How it showed.** A Lookahead with its count saved and its slow weights in a closure is accepted, and after a resume pulls the model back to its untrained weights.

**Who found it.** A tester who did not write the code.

**Cause.** The trial looks only at attributes ([563](bug-563-unsaved-state-further-away.md)). A lone trainer's repeat would differ, but trainers that started together agree.

**Fix.** None. Repeating a few of every trainer's later updates would find only state that acts at those very steps.

**Test.** `tests/known/training/state_in_a_closure_is_lost.py`.
