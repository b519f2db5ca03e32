# 5111: a second `Trainer` on the same model commits its overflowed weights

**Found** by an independent record of a run under faults. The weights overflowed, and the script made a new `Trainer`, as when a notebook's cell is run again. A bias of -inf was committed and exported, and 2,232 of 2,400 sound samples were dropped.

**Cause.** A trainer takes whatever is not finite at its start for the script's own, as a mask would be. Its digest was the run's, so it loaded nothing.

**Fix.** A trainer that closes with overflowed weights notes how many of each tensor's values are not finite. A later one that finds a tensor so has inherited the overflow, until it loads a state.

Simply keeping the first trainer's counts would refuse a script that adds a mask between two stages.

**Left.** A copy of those weights in another model passes for the script's own.

**Test.** `tests/trainer/test_overflow.py`. **Cost:** one pass over the weights at each close.
