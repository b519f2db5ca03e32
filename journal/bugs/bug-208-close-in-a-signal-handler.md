# Bug 208: `close` in a signal handler crashed, and saved nothing

**How it showed.** A SIGTERM handler called `close` while `step` was waiting. It raised `concurrent poll() invocation`, and all training since the last commit was undone.

**Who found it.** Independent review and testing.

**Cause.** A handler runs between any two bytecodes, and the trainer's lock let its own thread in again. A handler that only exited could also leave the last replica half updated.

**Fix.** Handlers are held while the trainer works, and run when it waits, calls `on_version` or `evaluate`, or returns (`trainer/loop/signals.py`). Nothing is half done there, so `close` finishes inside the handler.
Putting the close off until the handler had returned would have been simpler, but a handler that ends with `os._exit` would then lose everything. A `close` from a step hook is put off so, until the update is whole.

**Cost.** A handler runs up to 50 ms late, or after an update or a dial. Holding takes some tens of microseconds for each call, and for each write by a gradient's hook.

**Test.** `test_a_signal_handler_may_close_in_the_middle_of_an_update` and `test_a_trainer_that_is_closed_in_a_step_...` in `tests/system/test_leaving.py`; `tests/trainer/test_signals.py`.

**Tried by a second tester.** Four things broke, and are mended, with tests in `tests/system/test_leaving.py` and `tests/trainer/test_signals.py`.

- One Ctrl-C in about 200, with a small model, struck just inside a `with` statement. Its generator was ended late, and marked the trainer as at work for good: `close` then returned without a commit, and the exit spun for ever. Each call now has its own mark (`signals.Calls`).
  The "interrupted" case of `test_accidents.py` had come to strike only where the trainer gives way. It strikes anywhere again, which is how this showed, and "alarmed" is the case with held handlers.
- A handler that closed between a forward and a backward pass applied waiting updates, and the backward pass then raised. Autograd's counts are now kept, so that the batch is missed as documented.
- If a step hook's `close` failed and the loop ended at that step, nothing raised. Now the step does.
- A child that was forked while handlers were held never ran them.
