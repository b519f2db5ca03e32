# Bug 753: a rank that finished while its feeder was restarting held the run open

**How it showed.** A rank's samples were all staged. Its feeder was killed, the rank closed and exited with 0, and the feeder was started again. The run stayed `running` for ever.

**Who found it.** Independent review and testing.

**Cause.** "Finished" was written only in the ring, which goes with the rank.

**Fix.** A rank that finds no feeder as it closes leaves a note (`ring/endings.py`, and the same in C), and then offers its ring again, so a feeder that is just starting gets one or the other.
The node's next feeder writes `Ended`, and removes the notes once that is durable. It is not `RankClosed`, which would vouch for the rank's last records: the open range stays.
The note is dated, so it [cannot overrule a later start](bug-331-late-records-of-a-rank.md). One from before a resume is passed over, or it would end the new stream.

**A feeder that is there, and dies before the ending is in the ledger,** at first still took it along. Now a feeder that reads an ending writes the note itself, and removes the notes once the endings are durable.
The rank must know whether that has happened, though nothing can be sent to it and the ring's header has no free word. So it watches its own socket drain. The feeder looks at the ring after each read,
so once it has read two bytes in turn, the note is written. If that takes over 40 ms, the rank writes the note. With a healthy feeder a rank still never waits for the run's file system.

**Cost.** One unsynced append in the close of a rank that has no feeder, also if the run has closed before it. The ledger has a new row.
Every close waits for its feeder: about 2 ms, and at most 40. The feeder appends to a file and removes it for each rank that closes.
A simulation that ran to its end before any feeder was up now ends the run too, once a feeder comes; its samples are lost as before (816), and in an open range.

**Test.** `tests/producer/test_ending_with_no_feeder.py` (both libraries; its test that a rank with a feeder leaves no note had a feeder that did not run during the close, and now wants the note gone once the ending is filed), and `test_a_rank_that_closed_with_no_feeder_has_ended_and_keeps_its_range` in `tests/ledger/test_unheard.py`.

**Tried by a second tester.** Two things broke.

- If one of two ranks ran to its end before its feeder was up, the run now closed as `Finished`, with "100% used" and no word of that rank, where before it had waited.
  The feeder now counts such a start, and the verdict warns of *a rank never read* (`tests/watch/test_ranks.py`, `test_a_start_that_no_feeder_ever_read_is_counted`). The metrics have one more field.
- A Slurm job did not take the note for a finish, so at the close it would end a simulation that was still writing its own output
  (`test_a_job_waits_for_a_simulation_whose_rank_finished_with_no_feeder` in `tests/ledger/test_complete_members.py`).

Old notes, from before a first launch or a resume, neither ended a launcher's run early nor spoiled its verdict.

**The feeder's note, tried by a second tester.** With a run directory that took 2 s a call, a close beside a healthy feeder took 4 s, where it had taken none, and the node's other ranks
sent nothing for 2 s. The feeder wrote on its loop, so it answered nobody, and the rank then wrote too. It now writes on a thread (`feeder/note_taker.py`), and waits for that for 20 ms at most.
That close takes 23 ms. A rank whose last step had used up its deadline did not wait for an answer at all, and so wrote. It now waits its 40 ms, for as long as the step is under 470 ms.

What is left: if the file system is that slow and the feeder dies before both the note and the ledger have the ending, the ending is lost as before. And a rank whose feeder is paused or absent
still writes its note itself, for as long as the file system takes. A write cannot be given up without a thread, and a rank starts none.
The tests are `test_a_hung_run_directory_stops_no_feeder` and `test_a_rank_whose_step_is_out_of_time_still_gives_its_feeder_time_to_answer`.

The lost ending became [bug N64](bug-n64-ending-lost-with-a-slow-note.md). If the feeder held its answer back until the note was written, the rank would write the note after 40 ms, and so wait
for that file system in every close. That would make [bug 761](bug-761-close-waits-for-the-disk.md) the rule.

**A limit.** It is now described with its remedy in [the reference](../../docs/reference/simulation.md#limits), and its script is gone.
