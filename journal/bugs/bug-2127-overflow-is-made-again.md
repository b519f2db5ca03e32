# 2127: an overflowed version is made again for each new trainer

**Found** by independent testing. A script that raises at a loss that is not finite was restarted, given the same overflowed weights by a replay of the updates, and raised again, until the launcher gave up with none of 1,600 samples used.

**Cause.** The leader knew of the overflow only while the trainer that had given the version up stayed attached.

**Fix.** The ledger had the event already. The log state now notes it until the next commit or restore, and meanwhile no replay is begun or kept up.

**Cost.** One more field in the log state. If one faulty replica alone overflows, and all trainers then die before the next commit, the run goes back where it could have replayed.

**Test.** `tests/protocol/test_overflow.py`.
