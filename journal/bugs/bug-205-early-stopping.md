# Bug 205: early stopping undid training

**How it showed.** A loop left at a good loss and called `headrace.stop()`. After 30 s the run went back to its last commit, and `stop` returned as if all were well.

**Who found it.** Independent review and testing.

**Cause.** A trainer gives its state only inside its own calls, and its thread was waiting in `stop`.

**Fix.** A `stop` that waits first closes each trainer of that run whose loop is on the calling thread, which commits its version. From another thread, or with `wait=False`, the loop goes on and drains as before.

**Cost.** That trainer takes no part in the drain, as was so already.

**Test.** `test_a_loop_that_stops_its_own_run_keeps_its_training` in `tests/cli/test_busy_trainers.py`.
