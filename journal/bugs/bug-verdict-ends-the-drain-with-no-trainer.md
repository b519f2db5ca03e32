# A verdict ends the drain while no trainer is alive

**Found** by testing the fix of [2128](bug-2128-deadly-last-step-fails-the-run.md), whose script still showed in two runs of three on a busy machine. The run exited with 0, but 14 and 18 versions were undone, with sound samples in them.

**Cause.** The death that convicts the last put also empties the stager. So the drain was complete, and the leader restored the checkpoint about 2 s later, while the launcher's next trainer was still starting.

**Fix.** If a stager had samples when a replica was last seen, and they have gone since, the drain waits for a trainer for `wait_for_node_s`, and `status` says so. A stop's patience and deadline still end it.

**Cost.** If no trainer comes, such a run closes up to a minute later.

**Left.** A trainer that is killed after the last sample has been used, and before the last commit, is not waited for.

**Test.** `test_a_drain_whose_last_sample_kills_the_last_trainer_waits_for_the_next`, in `tests/protocol/test_fatal_sample.py`.
