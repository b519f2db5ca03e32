# The stager's and the replica's decisions as pure machines

**The problem.** A trainer's seat had 26 fields, which four classes wrote. The follower, the donor and the joiner sent, dialled and
called the model in the middle of their decisions, so they could be tested only inside a whole simulated run.

**What was chosen.**

| Question | Choice | What else was considered |
|---|---|---|
| The replica must ask the model things in mid-decision: a digest, whether `.grad` still stands | Such an effect is a *job*, and carries the event that it put off. The answer brings that event back. | A "waiting for a job" phase: hooks and `on_version` call back into the machine during a job, and would have found it busy. A shell that checks before every event: the guard of I3 would have left the protocol. |
| One machine for a node's trainers, or one each | One session for each trainer, and `Submissions` for what they share | One for all: effects such as sending an update lead back into the donor and the status, so its steps could not have kept their order |
| How a stager's machines learn of the run | `RunFacts`, an immutable value that comes with every event | A copy in each machine: the verdicts, the all-reduce and the updates hear of an assignment in turn, and each must already see its version |
| When to serve a batch, and how large | It stays in `stager/samples/batching.py` | It reads the replay buffer at every turn, and no safety invariant rests on it |

**How it was checked.** Each step was held against the simulator's fingerprints, on 12 seeds of each of its four series.
The replica and catching up left all 48 as they were. The session changed two, and their traces of messages show why. In one, the awake clock is read
once more and rounds differently in the 15th digit. In the other, a status that the all-reduce sends while a gradient is being admitted now has the partial sum
that was just sealed; it used to have it neither as announced nor as sealed.

**A wrong guess.** `can_fill` looked like a question but noted the version at which fresh samples were last seen. Noting that at every
shortage looked harmless, and changed 15 of 120 fingerprints. `note_shortage` is now called exactly where the question was asked, and all 120 are unchanged.
That kept a bug, since mended: only a *shortage* noted the version, so a stager whose fresh samples ran out exactly at the end of a batch could get no replays in the drain.

**Speed.** On a shared machine, three alternating runs of `goodput` with a window of 25 s gave 729, 762 and 770 MB/s before, and 752, 764 and 767 after.
"After" also has the leader's machines, which were made pure in the same hour. Three earlier pairs, at a load of 26 to 113 on 32 cores, say nothing:
375, 174 and 108 before, and 110, 100 and 227 after. Run side by side on that saturated machine, `step --only general_1m` took 3 to 4% longer in each of three pairs
(116, 105 and 126 ms against 121, 110 and 130), with 3 to 6% more CPU in the stagers. That was before a status stopped listing the active trainers several times.
