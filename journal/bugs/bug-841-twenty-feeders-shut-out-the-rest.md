# Bug 841: twenty feeders kept all of a stager's places, and shut out the rest

**How it showed.** 24 simulation nodes each put one small sample every 10 ms, for one stager, with no fault. Four of them waited up to 59 s, and dropped 1,706 samples as `ring_full`. The other twenty waited about a second.

**Who found it.** An independent tester.

**Cause.** A stager takes 20 links from feeders, and further ones wait in the kernel's queue. A feeder gave a link up only when it was idle, or after a turn that was counted in bytes.
One that puts often is never idle, a light load takes very long to fill a turn, and a stager that is alone in its group had no turns at all.

**Fix.** A stager's answer (`Taken.crowded`) says whether feeders hold all of its places. A feeder that hears so, on a link that has been up for 0.2 s, retires that link: it sends no more, waits for its answers, and hangs up.
Its next dial joins the back of the queue. The stager says it, because a feeder cannot tell from the numbers of feeders and stagers: demand may send them all to one.

**Cost.** One more field in `Taken`. While all of a stager's places are taken, even by exactly twenty feeders, each is dialled anew up to five times a second. With a place free, nothing changes.
A feeder that is paused still keeps its place until its link ends.

**Test.** `tests/simulator/test_crowded_stager.py`: 24 and 60 feeders for one stager, and 48 for two. With 19, no link is given up.

**Tried by a second tester.** On real processes, 28 feeders fed one stager, and 44 fed two, while feeders were paused and killed and a stager was paused. Every sample was trained on once, and the trainers' own record matched the ledger.
With 24 feeders and 400 MB/s, none was dropped, against a tenth with turns switched off. With exactly 20, and twice the load that four cores could carry, 14% fewer samples got through than with turns off, in one run of each on a busy machine.
