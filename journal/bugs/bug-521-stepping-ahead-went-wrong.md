# Bug 521: stepping ahead left an array behind, and stepped a coupled optimizer wrongly

**How it showed.** With `step_ahead=True`, the array behind a `torch.from_numpy` parameter stopped following it. And an optimizer that divides by the norm of all gradients after a warm-up
was accepted, and from then on gave other weights than an ordinary step. Neither raised.

**Who found it.** The project's own developers.

**Cause.** A tensor exchanged its memory with its shadow's unless PyTorch counted another holder, and the lender of borrowed memory is not counted. The constructor's trial sees only an optimizer's first steps.

**Fix.** Only memory that PyTorch is known to have allocated is exchanged, and any other is written in place. Only PyTorch's own optimizer classes are stepped tensor by tensor, since no trial can vouch for later steps.
Any other that passes the trial gets the ordinary step, so its bits are right whatever it does later.

**Cost.** An optimizer of the user's own, or a subclass of PyTorch's, gains no speed from `step_ahead`, and the log says so. A weight that had been viewed through NumPy before the `Trainer` was made
looks borrowed, and is copied at each version.

**Test.** `test_an_array_that_lent_a_parameter_its_memory_follows_the_versions` and `test_an_optimizer_that_couples_its_parameters_only_after_the_trial_...` in `tests/trainer/test_ahead.py`.

**Tried by a second tester.** Adafactor, whose module is `torch.optim` itself, was not taken for PyTorch's own, and no longer stepped ahead. Its test then compared two ordinary replicas, and passed.
It steps ahead again, and the rig in `tests/trainer/test_ahead.py` now checks that for each of PyTorch's classes.
