# Bug 2103: a close saved nothing of a large reservoir

**Who found it.** Independent review and testing.

**How it showed.** At 900,000 blocks a stager was silent for 9 s as the close began, was declared lost, and left an empty file.

**Cause.** `fair_draw` sorted all blocks, and made an object for each that was chosen, in one turn.

**Fix.** `FairDraw` [chooses from arrays](../reservoir-sweeps.md), and cuts a block when it is written.

**Cost.** Of an era with over 65,536 blocks, a save takes evenly spaced ones without first sorting them by step.

**Test.** `test_a_retrain_a_joiner_a_bequest_and_a_close`, in `tests/protocol/test_large_reservoir.py`; `python -m benchmarks reservoir`.
