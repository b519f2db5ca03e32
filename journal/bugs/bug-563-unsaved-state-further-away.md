# Bug 563: an optimizer's unsaved state passed if it lay in a helper, or was made late

**How it showed.** An optimizer that saved its count but not its slow weights was accepted if those were in a helper object, in a copy of the model or on the parameters, or were first made after the third step. A resume then lacks them.

**Who found it.** A tester who did not write the code.

**Cause.** The trial looked only at the optimizer's own attributes, and only during its three steps.

**Fix.** It also looks inside those three. After each update, an attribute that has its first tensor like a weight must have it in the `state_dict` too.
Closures and global variables came with [566](bug-566-state-in-a-closure.md).

**Test.** `tests/trainer/test_foreign_parts.py`.
