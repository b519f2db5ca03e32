# 2129: a short cut during a replay undoes the training

**Found** by independent testing. All trainers had died, and the node of the first to come back was cut from the other stagers for 4 s. Of 401 versions 370 were undone, though every update was kept.

**Cause.** A trainer counted as catching up only while bytes arrived, so the leader waited 3 s and restored.

**Fix.** While a stager lacks an update that another reports, the leader waits for `wait_for_node_s`, as for a node that may hold a version.

**Cost.** A cut that lasts now stops training for that long, by default a minute, before the restore.

**Not tried.** A stager that has no trainer and is silent is not waited for, though it may have the only copy of an update.

**Test.** `tests/protocol/test_replayed_versions.py`.
