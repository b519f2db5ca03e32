# Bug 5105: a few large samples swung the keep rate a hundredfold

**Who found it.** Independent review and testing.

**How it showed.** With 400 samples of 64 bytes and one of 4 MB a step, in a steady overload, the rate went between 0.002 and 1. Trainers got 14,645 fresh samples for 23,504 places.

**Cause.** Intake, stock and demand were in bytes, though batches are limited in samples. Ten seconds with no large sample read as a hundredth of the intake.

**Fix.** All three are in samples, and so are thinnings and handovers. The rate now stays between 0.24 and 0.34, and all places are filled. See [the design](../keep-rate-in-samples.md).

**Test.** `tests/simulator/test_traffic.py`.

**Cost.** `FeederReport` has `sample_demand`. Its `latest_demand`, a status's `stock` and `intake`, `Stocking.intakes` and the log state's `doubted_load` are in samples. A resume clears the last, so it needs no migration.
