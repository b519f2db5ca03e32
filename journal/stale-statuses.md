# A large grid's control plane, under faults

**Problem.** The leader of [thousands of stagers](control.md) reads statuses that may be a second old. The simulator packed rows from five stagers on, but there a status is unpacked within 40 ms.
And a seed with thousands of stagers is too slow to run by the hundred.

So in the `PACKED` seeds of `tests/simulator/scenario.py`, every grid counts as large, and its heartbeats, reviews and readings are paced as for up to 2,048 stagers.
Rows stay short, and the leader's work costs no time.

## What it found

**The random faults found nothing:** 348 such seeds, 96 of them before the fixes below, and three seeds of `python -m check` with `LARGE_GRID` at 0, after four of the six.
All six bugs came from reading the code, and then aiming a test at the suspicion.

| Bug | Fix |
|---|---|
| With every stager lost, a stop crashed the leader as it decided the restore. It divided by the number of stagers. | It counts at least one |
| A large grid's leader counts as deaf seven heartbeats later than a small one's, which at 2,048 stagers is after `lost_after_s`. Cut off from them, it declared all lost, unless another rule replaced it first. | While it hears no trainer, deaths wait as much longer |
| A packed status from before a pause cleared the relay's accusation once it was unpacked. The pause was then found again only by heartbeats. | The accused's row is unpacked first |
| Where the main trainer is went packed. So one missed round could replace it, and one that had died stayed main until the next unpacking. | That status goes by itself |
| What a relieved node lacks was never a cut, even if only it could hold the second copy. Among three nodes, no version came for 4.2 s. | It counts if nobody else lacks anything: under 2 s |
| A standstill could sideline a stager that had left, whose name the leader then looks up. Not seen in a run. | Those that have left are forgotten first |

**Not tried:** counting deafness from the first heartbeat left unanswered. It would replace a deaf leader sooner, but a new leader may need those seconds to call its rows.

**Wrong guess.** We expected stale statuses to undo a live replica, or to end a drain early. Every step of a restore unpacks first, and rows are not packed in a drain.
