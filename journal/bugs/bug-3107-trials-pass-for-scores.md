# Bug 3107: trials passed for scores (N370)

**Who found it.** The project's own documents.

**How it showed.** After two trainers had died in `evaluate`, it got 16 samples that were in no loss, and lacked `is_repeat`.

**Cause.** A trial was laid out as any other batch.

**Fix.** It has `is_repeat`.

**Cost.** None.

**Test.** `test_a_trial_is_marked_as_no_part_of_the_loss`, in `tests/protocol/test_fatal_evaluation.py`.
