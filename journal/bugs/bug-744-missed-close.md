# Bug 744: a process that missed the close waited for ever

**How it showed.** A feeder with only a copy of `run.toml` and the secret was paused while the run closed. The keepers had exited when it woke, and it went on looking for them.

**Who found it.** Independent review and testing.

**Cause.** A parent in the relay tree hung up on a child that had been silent for 3 s. So the close was never put where the child would find it.

**Fix, for feeders.** A parent keeps the links of its last four silent children, and writes a `Farewell` on each as the run closes. A feeder that reads one exits once no keeper answers. If the run has been resumed meanwhile, it joins that.

**What is left.** A process that is cut off, and not paused, gets nothing. Nor does a feeder whose parent has changed, or a stager, a trainer or a keeper, which have no such link. To one that gets nothing, a run that has closed
looks exactly like one whose keepers have crashed and will be started again, for which it must wait. It says so in its log. Only keepers that never exit would end that.

**Cost.** Up to four more sockets in the leader and in a feeder with children, and one more message.

**Test.** `test_a_feeder_with_no_disk_in_common_that_is_frozen_while_the_run_closes_ends_by_itself` in `tests/system/test_missed_end.py`.

**A limit.** It is now described with its remedy in [the reference](../../docs/reference/guarantees.md#disks-machines-and-the-end-of-a-run), and its script is gone.

**Later.** [Bounded waits](../bounded-waits.md) takes up what was left here.
