# A bridge that was restarted after its writer's end kept the run open (7121)

**Found by** independent review and testing.

**How it showed.** The second of two bridges was killed in the last step. Its successor waited `wait_s` for a stream, at each restart, while the run trained on replays.

**Cause.** A bridge that had joined no stream ignored the first one's note, which might be an earlier writer's.

**Fix.** The note has its bridge's start and the launcher's mark. It counts if the same launcher started both bridges as separate commands, and has since started only this one again. The launch alone would not do: `mpirun` and `srun` start all bridges again, and the first may be slow to replace its note. The successor records the streams' lengths, so that the ledger lists what was missed, and finishes. One that had a stream of its own fails at once, since nobody knows that length.

**Test.** `test_a_bridge_that_is_restarted_after_the_writers_end_records_what_it_missed`; `test_a_finished_writers_note_counts_only_within_its_launch`.

**Cost.** None. A bridge that is restarted by hand, or shares no directory with the first, still waits for `wait_s`.
