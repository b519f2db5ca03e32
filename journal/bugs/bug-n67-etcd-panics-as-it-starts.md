# Bug N67: etcd panicked as it started, on starved cores

**How it showed.** Two of five etcds panicked, and their keepers took their data for damaged. It showed again with five keepers on one core, beside 22 busy loops.

**Who found it.** An outside check.

**Cause.** etcd 3.4 starts its periodic compactor before its server. With a retention of 1 s and a slow start, the compactor made a request first, and met a nil pointer in `processInternalRaftRequestOnce`.

**Fix.** That compactor is off. The keeper that swaps asks for a compaction, in place of a probe: each second, or every 10 s if all swaps are slow. A longer retention would only have moved the limit, and made the database larger.

**Cost.** One more call to etcd each second.

**Test.** The last in `tests/etcd/test_settings.py`.
