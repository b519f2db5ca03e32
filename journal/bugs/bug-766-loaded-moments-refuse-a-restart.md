# Bug 766: a trainer that set its rate and loaded its moments was refused after a restart

**How it showed.** A script with Adam and no scheduler made its `Trainer`, set the rate, and loaded its own optimizer checkpoint if it had one.
Of two trainers, one was killed. It never trained again, since it "does not reproduce the run's known step", and the launch failed. With the rate set before the `Trainer`, it rejoined.

**Who found it.** The project's own developers had the lead, from a test. A second tester showed it on real processes.

**Cause.** Since [538](bug-538-rate-set-before-the-loop.md), such a script makes its trial steps again when its loop begins. They began from the moments and step counts that it had loaded, and its peers' from none.

**Fix.** For those steps, the optimizer's state from before the script's first load is put back (`Loads.set_aside`). Afterwards it has the loaded one again.

**Cost.** The earlier state, which is usually empty, is held until the loop begins.

**Test.** `test_a_trainer_that_sets_a_rate_and_loads_its_moments_is_like_its_peers` and the one after it, in `tests/trainer/test_habits.py`.
`test_a_load_is_not_refused_after_a_rate_that_nothing_moves_or_a_step_of_the_schedule` had been narrowed to the settings because of this bug, and compares the fingerprints again.

**What is left.** Only PyTorch's own optimizers are mended. Another class's state may have to match running values in its groups, and a wrapper may hold on to the state that is exchanged,
so the same fix could lose moments there, and was not tried. `tests/known/training/own_optimizer_that_is_loaded_is_refused_after_a_restart.py` shows the case.

**Tried by a second tester.** On real processes, with fused AdamW and with Adagrad, one of two trainers saved its optimizer and was killed. It loaded that, rejoined, and ended with the same sums of weights and of moments as its peer. So did both after a resume.

**Ended** by [resuming](../resuming.md). Its tests are now in `tests/trainer/test_resumed_schedule.py`.
