# Bug K54: a stager that left politely was called lost

**Who found it.** The project's own documents.

**How it showed.** `status` reported a lost stager for a minute after each step of a rolling restart, though no sample was lost.

**Cause.** The leader knew of no way to leave but silence.

**Fix.** A stager that has handed everything on signs off. The log then says that it has left, and `status` counts no loss.

**Cost.** One more event batch before it exits.

**Test.** `test_one_that_has_handed_everything_on_is_not_called_lost`, in `tests/protocol/test_farewell.py`.
