# Accelerate's main-only calls ran on every trainer

**How it showed.** Independent review and testing. `on_main_process`, `save` and `save_model` ran in both of two trainers.

**Cause.** They ask Accelerate's own state, for which each trainer is the only process.

**Fix.** `frameworks/accelerate_processes.py` has every call that concerns other processes. Each follows the main trainer or is refused. Its locks are now in the run's directory, where no other user can hold them.

**Left.** After a `break`, `wait_for_everyone` waits for nobody. The main trainer may train on for hours, and a refusal would end nearly every script that stops at a step.
The same goes for Lightning's `barrier` after an early stop. Waiting there anyway was ruled out by reading: a `break` that ends an epoch looks the same,
so a paused main trainer would stop all the others at each epoch, for up to `leave_timeout_s`.

**Test.** `tests/trainer/test_framework_names.py` fails on a public name with no ruling. The behaviour is in `tests/system/test_frameworks_among_others.py`.

**What the first fix broke,** as independent testing found. After a `break`, a trainer neither saved nor waited, and then read an earlier job's file. All now write there, as they do if no main trainer is named. And `save_model` in a hook of `save_state` waited for its own lock.

**Closed.** The trainer leaves the run, and waits: see [the frameworks' entry](../frameworks-told.md).
