# Bug 7117: one damaged note of an old `forget` ended all three keepers

**How it showed.** At the next change of leader each keeper read the note, and exited.

**Who found it.** Independent review and testing.

**Cause.** Keepers that share the run's directory have one copy of the note between them, and none may lead without knowing what it orders.

**Fix.** Each note is written twice, and either copy will do. The note's name has the checksum of both.

**Options.** Passing over a note whose order is in the log needs a list of those in the log state, since orders are merged there. It would also help no reader, and no order that is still waiting for a leader.

**What is left.** A note of format 8 has no spare. It is refused as before, as is one with both copies damaged, and the message says what to do.

**Cost.** A second small file.

**Test.** `test_a_damaged_order_is_refused_only_if_its_spare_is_too`, in `tests/forgetting/test_rules.py`.
