# A restore began as a joiner was sent for a snapshot

**How it showed.** Seed 943364 of the simulator. A lone trainer's step gave two results, and it left. Its successor loaded the version before and computed the last one again,
a millisecond before a restore undid that. No promise was broken, since the version had not been committed, but I20 was: a live replica held it.

**Who found it.** The simulator, in one of 2,320 fresh seeds.

**Cause.** The leader, not the check. It named the stager's kept snapshot as the joiner's donor, and in the same tick took the run for hopeless, as all its trainers were blank.

**Fix.** No restore begins while a joiner can have a kept snapshot, and no joiner is given a donor once a restore is proposed. A joiner loads nothing without the leader's word, so no such race is left.

**Cost.** A restore may come up to 2 s later, which is how long a snapshot is kept.

**Test.** The seed, and the last story in `tests/protocol/test_outdated_snapshot.py`.
