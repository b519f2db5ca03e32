# Bug 562: a node that had woken was given up while its stager started afresh

**How it showed.** In the simulator, the only replica's node was frozen for 9.5 s of a wait of 10 s. In 3 of 25 seeds its training was undone, though in the one that was traced the leader had heard from it 0.4 s before.

**Who found it.** A tester who did not write the code.

**Cause.** A stager that wakes needs about a second to find the leader, which tells it that it is expelled. Only the join of its successor counted as a sign of life.

**Fix.** That first call gives the node 5 s more, once for each stager. All 25 seeds then pass.

**Test.** `tests/protocol/test_busy_trainer.py`.
