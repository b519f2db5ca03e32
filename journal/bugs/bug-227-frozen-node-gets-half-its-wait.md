# Bug 227: a frozen node got half of its wait if the leader was frozen with it

**How it showed.** The machine with the leader and the only trainer was frozen for 42 s. The new leader undid that trainer's work after 30 s, though `wait_for_node_s` is 60.

**Who found it.** An independent tester.

**Cause.** The wait is halved after a crash of everything, and any new leader that heard no stager took itself to follow one.

**Fix.** Only a keeper whose process has seen no earlier term does so.

**Cost.** If the leader and every training node are lost together for good, the restore comes after 60 s, and not 30. Keepers that have all been restarted still cannot tell frozen nodes from crashed ones, and wait for half the time.

**Test.** `test_a_standby_that_takes_over_gives_frozen_nodes_all_their_time` in `tests/protocol/test_busy_trainer.py`.

## After a restart of every keeper

**How it showed.** Nodes that stayed frozen for 30 s after all keepers had been restarted had their training undone.

**Fix.** Nothing tells those keepers a frozen node from a crashed one, so the wait is no longer halved at all.

**Cost.** A crashed run that is resumed on other nodes trains again after 60 s, and not 30. A lower `wait_for_node_s` shortens that.

**Test.** `test_frozen_nodes_get_all_their_time_though_every_keeper_was_restarted`. The test before it used to demand a restore within the second half of the wait, which was this bug. It now demands one in the same 4 s after the whole wait.

**Tried by a second tester.** The replaced test is as strict. The Slurm test of a requeue on other nodes took 182 and 195 s of its 300 s on two overloaded cores. Of that, 60 s are this wait and 30 s are Slurm's own, and load lengthens neither.

**Tried by a second tester, again.** With real processes, the only trainer and its stager were frozen, and all three keepers killed and started again. The wait was 40 s.
A node that woke after 33 s kept all that its trainer held. Only the one version that the trainer had yet to apply was undone. One that stayed frozen was given up after the 40 s.
