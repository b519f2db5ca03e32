# Bug 322: after a new rate, the scheduler's count was 0

**How it showed.** A run was resumed with another learning rate. For the first batch the trainer held the committed version, but `scheduler.last_epoch` was 0.

**Who found it.** The project's own developers, with chaos seed 17009. They took it for a fault of the observer.

**Cause.** The saved scheduler's state was set aside at the load, and the script's own scheduler was brought up to date only at the next update.

**Fix.** A load gives the script's scheduler the saved state, if it has the same entries. One of another kind is stepped to the same count. `ReduceLROnPlateau` keeps the count too, though it begins afresh.
The observer had been changed not to look at the scheduler at a load (e88fe4b). That is undone.

**Cost.** A scheduler of another kind is replayed twice: at the load, and at the next update.

**Test.** `test_a_version_that_is_loaded_under_other_settings_has_its_schedulers_count` in `tests/trainer/test_whole_state.py`.
