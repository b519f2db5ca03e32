# Bug 418: a feeder refused an ensemble's members after the first thousand

**How it showed.** With the default memory of a large node, a driver ran 1,800 tiny members. From about the 1,280th, the feeder could map no more rings, and their samples were lost.

**Who found it.** A tester from outside.

**Cause.** The feeder emptied a finished ring 16 MB at a turn, all the way to the size that it might have had. That is 7,500 turns for 120 GB, so short members ended faster than their rings were let go.

**Fix.** Only the part that was used goes a little at a time. The hole behind it goes in one call.

**Cost.** None.

**Test.** `test_a_finished_ring_is_emptied_and_unmapped_in_a_few_turns_however_large_it_may_grow` in `tests/producer/test_faults.py`.
