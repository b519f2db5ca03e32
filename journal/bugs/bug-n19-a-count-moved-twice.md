# Bug N19: a count outside the model moved twice for one version

**How it showed.** A trainer that is alone computes each update twice. The trial refused a count in a step only if it moved in the first three steps, and never looked into Lightning's `lr_scheduler_step`.

**Who found it.** The project's own documents.

**Cause.** Nothing was compared after the trial, and that hook is reached through Headrace's own code, which is not searched.

**Fix.** It is refused. The hook is searched as a scheduler's `step` is. And a repeat must leave every number and small array that those steps can reach as the first computation did, or as it found it.
Undoing the second computation's effects was not taken: it would wind back variables of the script's, which another thread may be using.

**What is left.** Files, lists that are only appended to, and what `before_step` and `after_step` keep, are not watched.

**Cost.** Those numbers are hashed after each update, and before a repeat. A count that begins late is refused only then.

**Test.** `test_an_average_that_begins_late...` and `test_a_count_in_lightnings_scheduler_hook...` in `tests/trainer/test_foreign_parts.py`.

**Now a stated contract:** see [the argument](../undetectable-scripts.md).
