# Bug 753: a rank that finished while its feeder was restarting held the run open

**How it showed.** A rank's samples were all staged. Its feeder was killed, the rank closed and exited with 0, and the feeder was started again. The run stayed `running` for ever.

**Who found it.** Independent review and testing.

**Cause.** "Finished" was written only in the ring, which goes with the rank.

**Fix.** A rank that finds no feeder as it closes leaves a note (`ring/endings.py`, and the same in C), and then offers its ring again, so a feeder that is just starting gets one or the other.
The node's next feeder writes `Ended`, and removes the notes once that is durable. It is not `RankClosed`, which would vouch for the rank's last records: the open range stays.
The note is dated, so it [cannot overrule a later start](bug-331-late-records-of-a-rank.md). One from before a resume is passed over, or it would end the new stream.

**What is left.** A feeder that is there as the rank closes, even paused, and dies before the ending is in the ledger, still takes it along. The run then waits, and `status` says to run the rank again or stop.
To cover that, every rank would write to the run's directory in every run, where a slow file system would block it for over 500 ms ([as for 328](bug-327-328-ranges-that-cannot-be-known.md)).
A feeder could write the note as it reads the ending, which would leave only the paused one. That was not built.

**Cost.** One unsynced append in the close of a rank that has no feeder, also if the run has closed before it. The ledger has a new row.
A simulation that ran to its end before any feeder was up now ends the run too, once a feeder comes; its samples are lost as before (816), and in an open range.

**Test.** `tests/producer/test_ending_with_no_feeder.py` (both libraries), and `test_a_rank_that_closed_with_no_feeder_has_ended_and_keeps_its_range` in `tests/ledger/test_unheard.py`.
