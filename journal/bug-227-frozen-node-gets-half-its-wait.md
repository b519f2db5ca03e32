# Bug 227: a frozen node got half of its wait if the leader was frozen with it

**How it showed.** The machine with the leader and the only trainer was frozen for 42 s. The new leader undid that trainer's work after 30 s, though `wait_for_node_s` is 60.

**Who found it.** An independent tester.

**Cause.** The wait is halved after a crash of everything, and any new leader that heard no stager took itself to follow one.

**Fix.** Only a keeper whose process has seen no earlier term does so.

**Cost.** If the leader and every training node are lost together for good, the restore comes after 60 s, and not 30. Keepers that have all been restarted still cannot tell frozen nodes from crashed ones, and wait for half the time.

**Test.** `test_a_standby_that_takes_over_gives_frozen_nodes_all_their_time` in `tests/protocol/test_busy_trainer.py`.
