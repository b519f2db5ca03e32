# Bug 803: a stager grew without bound while the keepers were down

**How it showed.** With `memory_mb = 128` and no keeper, a stager reached 506 MB in 90 s.

**Who found it.** Independent review and testing.

**Cause.** Only closed event batches counted towards the bound of 8 MB, and a batch was closed only to be sent. With no way to the leader, rows piled up as objects.
The bound also counted only a batch's packed rows. Its figures for the metrics, one for each rank and step, can take many times as much, in a feeder and in a leader that cannot file a segment.

**Fix.** With no way to the leader, a batch is closed at 4,096 rows. Batches wait encoded, and the bound counts all of their bytes. They are sent again a megabyte at a time. The leader's bound counts the figures too.
A stager that is full also leaves blocks from other stagers unanswered, as it did those from feeders. No record is thrown away: samples wait in the rings, and what does not fit there is dropped as `ring_full`, with no wait for the rank.

**Cost.** In a long outage, a stager now stops taking samples once it has 8 MB of records. A feeder with many ranks and short steps reaches its bound sooner than before.

**Test.** `tests/protocol/test_records_in_an_outage.py`, and `test_a_full_one_takes_little_more_memory_than_its_bound_and_sends_a_little_at_a_time` in `tests/core/test_event_buffer.py`.

**Tried by a second tester.** The leader's bound had no test. `test_a_leader_that_cannot_file_holds_little_more_than_its_bound_and_takes_the_rest_later` finds five times the bound in memory without the fix.
