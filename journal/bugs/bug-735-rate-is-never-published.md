# Bug 735: a new learning rate was taken and never published

**How it showed.** A crashed run was resumed with another rate, after its simulation had ended. The leader logged that it took the rate, and the trainers waited for ever.

**Who found it.** A tester from outside.

**Cause.** A layout takes effect once a segment is published, and no segment was filed without an entry.

**Fix.** A new layout is filed even with no entry.

**Cost.** At most one empty segment for each change of hyperparameters.

**Test.** `test_a_new_layout_is_published` in `tests/protocol/test_idle_log.py`.
