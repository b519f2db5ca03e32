# A run that lags loses only what nobody has room for

This ends [2054](bugs/bug-2054-another-runs-fault-costs-samples.md) and N10. [Several runs on one ring](several-runs.md) has the design that it changes.

**The problem.** Seed 27217 of the check from outside broke M2 and D5: attached runs lost samples as `lagged` with no fault of their own. Nobody had traced it.
The guess was N10, a run that gets no core for as long as half a ring lasts.

**The trace.** I logged each such drop with its age, the run's unsent bytes, and the ring's room and contents, and ran the seed on two cores. The ranks waited for a core in 0.89 of their calls.
The three runs lost 9,767 samples as `lagged`, and D5 found no cause for 1,495. **At none of those drops had the rank been short of room.** There were three cases:

| The ring's rank | The ring held, of 8 MB | The run was behind by | Why it lost them |
|---|---|---|---|
| Was running | 4.2 to 7.0 MB | 0.8 to 1.9 s | The ring was half full. A member puts only 12 steps, and then ended with room to spare. |
| Had ended | 4.2 to 6.1 MB | 1.6 to 3.9 s | The same rule, though nothing more would be put |
| Had ended, and another had come | 0.5 to 5.3 MB | 5 s or more | A timer, in case the next member needed the memory. The node had 192 MB for rings. |

So the first case is N10, and the other two are plain waste. The last had most of the drops. It also struck healthy runs: after a feeder's pause, the first run to catch up cost the others what they had not sent a second later.

## Options

| Option | |
|---|---|
| Call it N10, and a missed target | True of one case in three. |
| Leave a laggard all of the ring but two or three steps | On paper. Here that is 80 to 120 ms, and a feeder with no core for so long would cost every run samples as `ring_full`. |
| Take nothing until the rank has found the ring full | On paper. The other runs then pay for the first step of every lag. |
| Copy the whole arrays out, and cut them later | On paper. Windows share those arrays, and each cutter would have to be pointed at the copies. |
| **Cut the laggard's blocks at once, into memory of their own** | A block on a silent link is already treated so, and the ring's marks and the ledger need nothing new. |
| **Keep the rings of members that have gone, while memory lasts** | A run alone does so. |

The ring is still freed at the same moment, so the other runs see no change. The bounds:

- A run's copies may be as large as the running ranks' rings, and at most 64 MB, since the other runs wait while they are cut.
- Copies and departed rings each get half of what the running ranks leave of the node's memory. If `memory_mb` is set and `ring_mb` is not, the rings may take it all, and there are no copies.
- At most 64 departed rings are kept, as each has a mapping and a descriptor.

When its copies are at their bound, a run loses the newer samples, as in a full ring. To drop the oldest copies instead would have the feeder cut blocks for a dead run without end.

**Cost.** Copies die with their feeder, as `lost`, where an heir could have sent what was still in the ring. Without the copy they would have been dropped already.

## Boxes that are not yet joined (N142)

A sample that spans ranks cannot be cut until its pieces are there, so a laggard lost it at once. Other nodes' samples went too, as `piece_dropped`, when the boxes on loan were freed.

| Option | |
|---|---|
| Copy only the pieces that this node's samples need | On paper. Nobody knows what other nodes will ask for. |
| Join what can be joined, and then cut blocks | On paper. A laggard's neighbours are usually just as far behind. |
| **Copy each box whole, and point its readers at the copy** | The option that lost above. Here only two kinds of reader keep views, and each compares one list's identity before it reads. |

The copies share the bound with the blocks. The put is marked as sent before its chunk is freed, so that an heir calls it `lost`, and no mark is written afterwards, since the slot may be another's.
In `tests/spanning/test_lagging.py` a run joins nothing for 100 steps, with rings of 16. With room for all copies it loses none, with room for 40 boxes it keeps the first 18 steps or more, and the other run never loses any.

## Figures

Seed 27217 on two cores. Its faults depend on timing, so the runs differ.

| | Faults included | `lagged`, in all three runs | M2, D5 |
|---|---|---|---|
| Before | A run killed; a restore; a kill; pauses | 9,767 | D5 broke 1,495 times |
| After | Two feeders killed while a run lags; a cut; no trainers | 0 | D5 held. M2 was not put to the test. |
| After | A slow run; a cut; pauses | 0 | Both held |
| After | A paused run; a kill of everything; pauses | 0 | Both held |

The two changes were not run apart. By the trace, keeping departed rings alone would have left the first case, and copies alone the third.

The run with a slow run among its faults broke D13 once: 2,148 samples were `thinned` while every reading of `status` had a keep rate of 1. The leader's log has an overload 1.3 s before that reading, and 22 samples were dropped as `keep_rate` then.
A member ended, so the rate was back at 1 before the judge next looked. The drop's reason was true. The judge is unchanged, so it can fail a sound ensemble in that way.
