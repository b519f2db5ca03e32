# 2135: the time limit undoes a validating trainer's work

**Found** by independent testing. The only trainer had version 40, and the job closed with version 0. Two seconds later it sent the signal that would have made it commit.

**Cause.** A closing gave up on a busy trainer without interrupting it first.

**Fix.** If the leader is still waiting for somebody when three fifths of the time have gone, the nodes interrupt their trainers, and the job's output says so. If the simulation had finished, the job fails, since the code after the loop has not run.

**Left.** A team holds its first interrupt until its next call, so one that validates through the whole notice is still given up. A second interrupt would cut short the commit of one that had heeded the first.

**Test.** `tests/cli/test_lifecycle.py`; `tests/cli/test_signals.py` has the interrupt on real processes. **Cost:** none.
