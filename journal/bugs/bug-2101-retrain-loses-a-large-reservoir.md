# Bug 2101: a retrain lost a large reservoir

**Who found it.** Independent review and testing.

**How it showed.** At a retrain, a stager with 200,000 blocks was silent for over 5 s and was declared lost, with all its used samples.

**Cause.** `UndoneSamples.follow` sorted every block in one turn of the event loop.

**Fix.** It is [a sweep](../reservoir-sweeps.md), as are a restore and a `forget`. The same run now loses nothing.

**Cost.** While a sweep goes on, a batch may have fewer replays than are due, which later ones make up for.

**Test.** `tests/protocol/test_large_reservoir.py`, `tests/stager/test_sweeps.py` and `tests/simulator/test_slow_sweeps.py`.
