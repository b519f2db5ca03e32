# Bug 208: `close` in a signal handler crashed, and saved nothing

**How it showed.** A SIGTERM handler called `close` while `step` was waiting. It raised `concurrent poll() invocation`, and all training since the last commit was undone.

**Who found it.** Independent review and testing.

**Cause.** A handler runs between any two bytecodes, and the trainer's lock let its own thread in again. A handler that only exited could also leave the last replica half updated.

**Fix.** Handlers are held while the trainer works, and run when it waits, calls `on_version` or `evaluate`, or returns (`trainer/signals.py`). Nothing is half done there, so `close` finishes inside the handler.
Putting the close off until the handler had returned would have been simpler, but a handler that ends with `os._exit` would then lose everything. A `close` from a step hook is put off so, until the update is whole.

**Cost.** A handler runs up to 50 ms late, or after an update or a dial. Holding takes some tens of microseconds for each call, and for each write by a gradient's hook.

**Test.** `test_a_signal_handler_may_close_in_the_middle_of_an_update` and `test_a_trainer_that_is_closed_in_a_step_...` in `tests/system/test_leaving.py`; `tests/trainer/test_signals.py`.
