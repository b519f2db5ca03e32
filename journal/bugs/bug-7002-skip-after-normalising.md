# Bug 7002: skip raised after a RunningNorm had seen the batch

**How it showed.** A loop normalised a batch, saw an outlier and skipped it. `skip` raised that a statistic had changed with no step.

**Who found it.** Independent review and testing.

**Cause.** A forward pass was known only by what autograd had recorded. A `RunningNorm` records nothing, and nor does batch norm under `no_grad`.

**Fix.** Inside a loop, `skip` takes a changed statistic as its batch's, as `step` does. When the loop is left, or fetches ahead, with no step since it got a batch, what has changed by then is that batch's too.
Taking any change for an outstanding batch's would have silently undone one that the script makes after a `break`. That still raises.
The first fix let every `skip` through, and a test of statistics that are fitted to a first look at the data failed.
A second tester then lost such a fit in silence, made before a `break`. So a loop that is left before the trainer's first step still raises.

**Cost.** None.

**Test.** The last test of `tests/system/test_loops.py`, and the rows with `skips` in `tests/system/test_plain_twin.py`.
