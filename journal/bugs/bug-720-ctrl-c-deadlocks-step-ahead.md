# Bug 720: Ctrl-C deadlocked a trainer that steps ahead

**How it showed.** With `step_ahead=True`, after some interrupts the loop never took another step, and `close` hung too.

**Who found it.** Independent review and testing.

**Cause.** A `KeyboardInterrupt` between a lock's `acquire` and its `try` left a shadow locked for good. The thread pool's semaphore and its futures have the same gap inside them.

**Fix.** The bug's script had stopped showing it, because signal handlers are now held while a trainer works (`trainer/loop/signals.py`). But a second Ctrl-C is not held, so the gaps were still there.
The loop's thread now takes only plain locks, by `with`, which no handler can split. It waits for no future, and the pool no longer counts idle threads, since all are started at once.

**Cost.** It relies on one private name of `ThreadPoolExecutor`, and the test fails if that stops working.

**Test.** `test_an_interrupt_at_any_call_of_a_step_leaves_no_lock_held` in `tests/trainer/test_ahead.py` interrupts a step at each call in turn.

**The same gap in `draws.py`** was found later, in the logs of `tests/system/test_accidents.py`, whose interrupted trainer died 11 times in some 800 interrupts and was restarted each time.
An update that runs a hook lifts a dispatch mode for each call. A second Ctrl-C just after the pop left the stack empty, and the script got PyTorch's `RuntimeError` in its place.
The mode now pops itself only as often as it is there, and is put back by a plain `finally`, since an abandoned generator would push it later. `tests/trainer/test_draws.py` interrupts a call at each point in turn.
