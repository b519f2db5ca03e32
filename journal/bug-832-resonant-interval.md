# Bug 832: at a few intervals between puts, too much is held out

**How it showed.** A simulation that puts at every 594th step had up to 38% of 200 outputs held out, for a declared 10%. Eight seeds of 100 held out over a quarter.

**Who found it.** An independent tester, who was checking the bound of a new test.

**Cause.** Since [405](bug-405-held-out-pairs.md), all ranks share one draw for a step. Steps are dealt among four lattices, and all those of a lattice that resonates with the interval share one fate.

**Fix.** None yet. With one lattice it was all steps or none. Independent draws would end it, but 100 outputs would then miss the declared 10% by over 5 points in one stretch of fifteen, which `tests/core/test_holdout.py` forbids.
Any other draw also changes which steps an existing run has held out, so that it could not be resumed.

**Test.** `tests/known/admitted/resonant_interval_holds_out_too_much.py`, which is expected to fail.
