# 5108: under Lightning with a plateau, a weight of -inf is committed

**Found** by independent testing. One outlier took a weight to -inf under stock SGD. It was committed and exported, 3,504 of 4,800 samples were dropped as `non_finite`, and the run exited with 0.

**Cause.** A script with a step hook may prune by writing -inf, so there -inf was never counted. Lightning's adapter steps a plateau, and clips by value, from a hook of its own.

**Options.**

| | |
|---|---|
| Leave the adapter's hooks out of that exception | Free, but any hook of the script's own, even one that only logs, would still hide an overflow. |
| Always count -inf | Breaks scripts that prune, which the guide allows. |
| Accept -inf once a gradient has been applied from it | Cannot judge the version in which it first appears, which is the one that a follower asks for. |
| **Count -inf just before and just after the step of each stock optimizer** | Chosen. It also covers a subclass, and a wrapper around stock optimizers. |

**Cost.** On one busy core, a pass over 25 M weights took 5.6 ms, and a fused Adam's step 21 ms. Two passes would add half to that step, so Adam and AdamW are not watched while `lr * (1 + weight_decay)` is at most 1: they move a weight by little more than the rate.
Other stock optimizers pay the two passes, but only in a script with a hook or a wrapper.

**Left.** A -inf that the script's own optimizer computes cannot be told from pruning.

**Test.** `tests/trainer/test_overflow.py`, with and without the native step.
