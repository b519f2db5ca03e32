# The simulator

**The problem.** The fault paths are races among five kinds of process. A run on real processes takes a minute, hits a
given window by luck, and cannot be repeated. The system ran cleanly end to end while one simulated run in fifty applied
a gradient and told its trainer that it had missed.

**The choice.** Each role's decisions are handed a `Host`, so `tests/simulator/` hands them another: one queue of events,
one clock, one seed. Only the thin shells are replaced: sockets, etcd, files, PyTorch and the loop in `trainer.py`.

```
python -m tests.simulator --seeds 0:1500 --jobs 10
python -m tests.simulator --seeds 17:18 --trace [--messages 8.0:8.2]
```

A seed draws a size, settings and a few kinds of fault. Faults fire for 4 to 12 s, then all end. A new version must come
within 10 s; every trainer must contribute, every rank be staged and a commit be made within 40 s more; then the run is
stopped, must drain, close and leave no process behind. Some runs are stopped amid the faults, and some are resumed and
go through it all again. Every 20th seed has a light load and no faults, every 50th up to 64 trainers, every 1,000th 512.

Seeds from 3,000,000 are for the streamed round: see [outside-checks.md](outside-checks.md#the-simulator-with-a-miss-in-most-rounds). The last line
of a run counts the pauses and crashes in each phase, and gives the share of rounds with a miss.

| Option | Chosen | Why |
|---|---|---|
| Real sizes, or scaled constants | Scaled | A vector of 100 numbers is summed in up to 16 slices, and five feeders make a deep relay tree |
| Every kind of fault in every run, or a few | 2, 4, 8 or all | Rare faults pile up; one kind strikes the sender or receiver of a chosen message |
| Least squares for P5, or exact witnesses | Exact | A 1 of its own and small integers: an update must equal the weighted mean bit for bit |
| Pass messages as objects, or encode them | Encode | Sharing an object would hide a mutation, and a type that the wire refuses |
| Leave the cycle collector on | Off | It would free shared memory at moments that depend on the seeds run before |

The true used set is not taken from any record. The final checkpoint's bytes name a state, each state has the step that
made it, and each step's update is solved for its gradients. `test_planted.py` plants 14 bugs, at least one a promise,
and each must be named by that promise's own checker, without the ledger's audit.

**Speed**, on a busy 32-core machine: 1,500 seeds took 113 s with 9 jobs, for 39 M events and 25,000 faults. One seed with
512 trainers took 12 s. The bugs are in [bugs.md](bugs.md). The first 40 seeds found three, and the rarest took 2,400.

## Wrong guesses, all of them the simulator's own

- Blocks were scaled down and the feeders' starting credit was not, so one group got everything for a minute.
- A trainer's Unix socket was broken under two live processes, and the trainer then wrote its gradient into memory that
  the stager had freed and reused. That was put down to the simulator, wrongly: see the review below.
- A fortyfold slow step that began before the healing outlasted the 10 s bound. Slowness now ends with its fault.
- Witnesses were reused in turn. A trainer that is cut off can offer hundreds of times on one base, so now only the
  witness of a gradient that was turned down is reused.
- A trainer told that no checkpoint is readable was counted as wronged 22 ms after a copy was put back. It now has 2 s.
- Any two replicas were required to agree at once. If one of two optimizers goes wrong there is no majority, and either
  result may become the version. In that case only, the check is that just one is built on, loaded or saved.

## The corrections, checked by someone who did not write them

| Correction | Verdict |
|---|---|
| Trainers' links never break | **It hid a real bug.** The kernel does not break them, but the stager did, on any bad frame; on real processes, 5 of one trainer's steps then held corrupt samples. A stager now waits for the trainer to hang up before it reuses anything, and the fault is back, in `ambush` and `break_links`, as are breaks of other links within one machine. In 519 seeds, 213 breaks did no harm; with the old hang-up, 3 of 214 seeds fail. |
| Slowness ends with its fault (119) | Sound. With the old loop that seed fails again, because a step begun under the fault is still fortyfold slow 10 s after the healing. The bound is for time without faults, and is unchanged. |
| 2 s for "no readable checkpoint" | The 2 s is sound: the error may be on its way. But the excuse lasted from the damage until the healing and covered *any* error, as did those for meddling and for missing the close. Each now covers only its own error. The window stays, since a paused trainer reads late. |
| One result after a glitch | Sound where there is no majority, but it also excused a wrong result that had one against it. In 393 seeds the wrong one won 9 of 37 splits, once against five replicas: the vote gave up on the stragglers although it stood at one to one (190). A split vote now waits for them, and `tests/keeper/test_vote.py` holds it to that. The wrong one then won 7 of 38, never against a majority. A tie has since come to restore the last commit. What is left falls short of P3, and [guarantees.md](../docs/guarantees.md) says so. |
| Open records of a stranded ring | Sound, and stricter than before, when any feeder's death excused its node. The rank must be dead too, so no process has the ring. A staged lot may never be open. A run stopped amid faults is still excused whole. |
| Rounding the longest block (2482) | Sound. At that commit the seed gives 0.5000000000000001, which is 25 readings of the clock at 20 ms; now it gives 0.48. The allowance is half a nanosecond. |

## The long runs

| Commit | Seeds | Faults | Failed | Longest recovery |
|---|---|---|---|---|
| df220ca | 20,000 to 25,999 | 95,671 | 20147, fixed | 4.9 s |
| 9f5195f | 0 to 19,999, twenty of them with 512 trainers | 325,695 | 1899, fixed | 6.0 s |
| 3a1136e | 0 to 9,999 | | none | 5.5 s |
| f10d250 | 30,000 to 35,999; 1,000 with a held-out share; 1,000 with meshes and pairs | 97,060 in the first range | none | 4.9 s |
| cc5ca6c | 4,000 from 412,999; 2,000 with a held-out share; 2,000 with meshes and pairs | 129,321 | 413857 and 414176, open at the time | 5.8 s |
| cc5ca6c | 12,000 from 3,010,999, with a miss in 62% of rounds, and pauses and crashes aimed at all eight phases | | 3014622 and 3016732, fixed; one thousand did not finish | |
| 78da1b0 | The same 12,000 | over 162,000 | none; one thousand was cut off by a time limit, and had passed at cc5ca6c | 8.9 s |

The third was stopped half way, to free the machine. A seed replays exactly on one commit only: a change to the machines
or to the faults moves its draws, so a seed kept as a regression has its sizes and kinds of fault, but not its timing.

## What it does not cover

etcd itself, which is one linearizable store here; frames and handshakes; bfloat16 gradients; a crash in the middle of a
callback; and the cost of computing, since handling a message takes no time. So it says nothing about speed or stragglers,
and of P1's 500 ms it checks only the deadline's arithmetic. A seed repeats exactly for one commit: any change to the
machines moves its events, so a kept seed preserves a run's size and kinds of fault, not its race. The races are kept as
scripted stories: see [mutants.md](mutants.md).

## A fault that outlived the healing

In seed 175727 no keeper had exited 15 s after the close. One was fetching the segments that its slow disk had refused, and the others waited for it, as they should. We first guessed that its repair was slow.
But the simulated disk fixes each job's time when it is queued, so reads from before the healing, at 12 s, kept it busy until 33 s. The 15 s now count from the end of the jobs that were queued during such a fault.
