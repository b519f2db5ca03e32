# Bug 5011: a GradScaler that was not passed scaled the step

**How it showed.** A loop kept `scaler.scale(loss).backward()` and gave the `Trainer` no scaler. Each version moved a weight by 655 for 0.01. The documents admitted it, as N20.

**Who found it.** Independent review and testing.

**Cause.** `step` sums `.grad` as it stands, and knew only of a scaler that it was given.

**Fix.** `gradients/stray_scalers.py` wraps `GradScaler.scale` and `unscale_`, to note which trained weights a scaled backward pass reached. `step` refuses a gradient that is still scaled.
Looking for any scaler in use would also have refused one that serves another model, or that the loop unscales itself.

**Cost.** Two of PyTorch's methods are wrapped once a `Trainer` is made. A loop that divides the scale out by hand is refused too. The first fix let any new tensor in `.grad` pass, and a second tester got a scaled one through.

**Test.** `tests/trainer/test_stray_scalers.py`; the last test of `tests/system/test_loops.py`; `tests/team/test_scripts_own.py`.
