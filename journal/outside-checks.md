# The outside checks, round by round

This is the history behind [promises.md](promises.md), which has the present state, the list of promises, and
[a line for each round](promises.md#the-rounds). Each round says what was so at its commit, which is that of `src/`.
No failure is left out. Add a new round at the end.

## The first round

The machine was shared, and mostly busy.

### Chaos

`python -m benchmarks chaos --seed N`, one run a seed, two at a time: seeds 100 to 103 at commit 30ff8e6, 114 at 4cfc866,
and the rest at 0ba08d0.

| Seed | Large, wire | Ways in | Faults | Violations | Unaccounted | Longest block, ms | Longest recovery, s | Healed goodput | Machine busy before and after, % |
|---|---|---|---|---|---|---|---|---|---|
| 100 | model, bfloat16 | meshes, c, held-out | 28 | 0 | 0 | 5.7 | 3.13 | 1.189 | 89, 89 |
| 101 | model, float32 | meshes, c, held-out | 29 | 0 | 0 | 45.4 | 3.55 | 1.004 | 89, 89 |
| 102 | both, float32 | meshes, c | 28 | 0 | 0 | 150.7 | 3.59 | 1.069 | 76, 59 |
| 103 | both, float32 | meshes, c, held-out | 28 | 0 | 0 | 53.7 | 2.62 | 1.463 | 92, 47 |
| 104 | small, float32 | c | 29 | 0 | 0 | 4.5 | 3.25 | 1.095 | 96, 95 |
| 105 | small, bfloat16 | c, held-out | 28 | 0 | 0 | 4.4 | 2.53 | 1.042 | 97, 98 |
| 106 | steps, float32 | meshes | 28 | 0 | 0 | 66.6 | 2.87 | 0.898 | 95, 92 |
| 107 | steps, float32 | c, held-out | 29 | 0 | 0 | 90.9 | 2.57 | 1.358 | 94, 66 |
| 108 | model, float32 | c | 28 | 0 | 0 | 38.7 | 2.29 | **0.591** | 86, 92 |
| 110 | both, bfloat16 | meshes, held-out | 29 | 0 | 0 | 79.4 | 3.58 | 2.615 | 97, 61 |
| 112 | small, float32 | meshes, c, held-out | 28 | 0 | 0 | 10.1 | 2.89 | 1.322 | 86, 48 |
| 113 | small, float32 | meshes, held-out | 28 | 0 | 0 | 3.9 | 3.2 | 1.063 | 94, 85 |
| 114 | steps, float32 | meshes, held-out | 28 | 0 | 0 | 45.5 | 4.08 | 1.112 | 28, 31 |

Seed 108 missed the target of 0.8 for healed goodput. On so busy a machine that figure shows little either way.

### Soak

`python -m benchmarks soak --seed 100` at commit 30ff8e6: 30 minutes, 4 trainers, 45 faults, 1.7 cores. No check failed. Of 3,814,375
samples 807,231 were used and none was unaccounted for, over 23,938 versions and 895 commits. The longest block was 91 ms
(2.0 s raw, in a paused rank), and the longest recovery 0.65 s.

From the middle third to the last, a gauge may rise by 5% and a slack: 4 MiB of memory, 3 descriptors or threads, 1 MiB of disk.

| The one that rose most | Keeper | etcd | Stager | Feeder | Trainer | Rank |
|---|---|---|---|---|---|---|
| Memory, MiB | **85.6 to 92.7** | 75.0 to 79.4 | 91.1 to 92.9 | 59.1 to 61.4 | 354.0 to 355.9 | 47.3 to 47.3 |
| Descriptors | 28 to 28 | 31 to 31 | 26 to 26 | 21 to 21 | 7 to 7 | 7 to 7 |

etcd's directory stayed at 122 MiB, and the checkpoints' at 4.1 MiB or less. The ledger grew by 2.0 MiB a minute, as it may.
**The keeper in charge gained 0.3 to 0.4 MiB a minute.** That is within the limit, but 30 minutes cannot tell it from a slow leak.

**The soak's rule was changed twice,** after two trials of 3 minutes (seed 101) had failed on the checkpoint directory's peak.

1. It "grew" from one file to two. The second lies there for 4% of the time, and a reading every 2 s had seen it by luck. The
   directory is now read every 20 ms.
2. It then "grew" from two files to three. A third appears for a moment, on every keeper, in 1 to 5% of the readings. So the
   median is now judged, by which one lasting file more fails; and no peak may pass twice the median, plus slack. Keepers'
   descriptors are now compared busiest first, since the one in charge has 7 more and they take turns.

The full run passed under the first rule, and its readings pass under the last. The second trial's healed goodput was **0.74**.
A third trial, under the last rule at 4cfc866, passed.

### Fourteen machines

At commit af3d255, on virtual machines of 2 cores with no shared file system: 3 keepers, 3 with two ranks each, and 8 with a
trainer each. Their network is tunnelled, and their speeds vary. Every way in was on; the export was made at 0ba08d0. No check
failed. Of 1,098,272 samples 150,948 were used and none was unaccounted for, over 2,680 versions and 116 commits. The longest
block was 8.9 ms raw, the most sockets 29, and no sample was on any remaining disk.

| Fault | Longest gap between versions during it, s | Next version after it, s | Every trainer back, s |
|---|---|---|---|
| Five stagers cannot send to the other three, 12 s | 3.6 | 0.02 | 1.8 |
| Two keepers and two stagers against the rest, 12 s | 3.9 | 0.58 | 2.4 |
| Three sides, a keeper in each, 8 s | no progress | 1.2 | 2.3 |
| A simulation machine cannot hear, 9 s; is paused, 7 s; loses power | 0.13; 0.09; 0.08 | 0.06 at most | 0.07 at most |
| A trainer's machine paused, 2 s | 0.13 | 0.01 | 0.32 |
| Trainers lose, repeat and reorder packets, 10 s | 0.73 | 0.04 | 0.06 |
| Keepers' disks held to 60 operations a second, 10 s | 0.93 | 0.02 | 0.05 |
| Power lost on two keepers; on every trainer's machine | | 1.9; 6.1 | 2.0; 11.6 |
| Power lost everywhere; and again, with a keeper destroyed | | 7.1; 6.6 | 9.3; 11.2 |

The last two were meant to strike just after a commit, but the script that aims them failed, so they struck at any moment. A
second, short run had only those two, aimed rightly. No check failed there either, over 633 versions and 244,864 samples.

## The second round, at commit f10d250

Made by a second person who read neither `src/` nor the clients' code, with new seeds. The five promises held in every run.
**The soak failed, and five chaos seeds missed a target.** Changes to `src/` after f10d250 are not covered.

### Chaos again

Three seeds at a time, beside the soak and other work: 425 faults, 20,022 versions and 9,189,826 samples.

| Seed | Large, wire | Ways in | Faults | Violations | Unaccounted | Longest block, ms | Longest recovery, s | Healed goodput | Machine busy before and after, % |
|---|---|---|---|---|---|---|---|---|---|
| 200 | small, bfloat16 | held-out | 29 | 0 | 0 | 41.9 | 3.75 | 1.265 | 78, 80 |
| 201 | small, float32 | c, held-out | 28 | 0 | 0 | 7.6 | 2.44 | 1.04 | 68, 78 |
| 202 | steps, float32 | meshes, c, held-out | 28 | 0 | 0 | 74.8 | 3.72 | 1.031 | 67, 66 |
| 203 | steps, float32 | meshes, c, held-out | 29 | 0 | 0 | 80.5 | 3.62 | 0.833 | 58, 79 |
| 204 | model, float32 | meshes, c, held-out | 28 | 0 | 0 | 16.7 | 3.41 | **0.559** | 88, 98 |
| 205 | model, bfloat16 | meshes, c, held-out | 28 | 0 | 0 | 6.4 | 2.38 | **0.74** | 86, 98 |
| 206 | both, float32 | meshes | 29 | 0 | 0 | 45.8 | 2.51 | **0.693** | 82, 92 |
| 207 | both, float32 | meshes, c, held-out | 28 | 0 | 0 | 54.1 | 3.98 | **0.487** | 86, 100 |
| 208 | small, float32 | meshes, held-out | 28 | 0 | 0 | 29.6 | 2.33 | 1.063 | 86, 80 |
| 209 | small, float32 | c, held-out | 29 | 0 | 0 | 37.1 | 2.38 | **0.529** | 86, 100 |
| 210 | steps, bfloat16 | meshes, c, held-out | 28 | 0 | 0 | 73.8 | 2.4 | 0.808 | 91, 100 |
| 211 | steps, float32 | meshes, c | 28 | 0 | 0 | 36.2 | 4.42 | 1.119 | 87, 93 |
| 212 | model, float32 | c, held-out | 29 | 0 | 0 | 8.2 | 3.46 | 0.828 | 91, 89 |
| 213 | model, float32 | meshes, c, held-out | 28 | 0 | 0 | 6.3 | 2.43 | 0.905 | 91, 84 |
| 214 | both, float32 | meshes, held-out | 28 | 0 | 0 | 96.7 | 3.22 | 1.647 | 90, 63 |

The longest raw block was 9.0 s, in a run that pauses ranks. In all five misses the machine was busier afterwards. In 204, 205 and
207 every trainer was back with full batches, and versions came more slowly. That fits a want of cores, but does not prove it.

### The second soak failed

Seed 200: 30 minutes, 45 faults, 25,166 versions, 897 commits and 3,829,054 samples, none unaccounted for. The longest block was
6.8 ms (21 raw), the longest recovery 1.6 s, and healed goodput 1.02. Descriptors, etcd's directory (122 MiB), the checkpoints
(4.1 MiB at most) and every other role's memory were flat. Three gauges were not:

| Gauge | Middle to last third | Limit | Minute by minute |
|---|---|---|---|
| Keeper 0's memory, MiB | 74.8 to 83.6 | 82.5 | Killed in minute 13, it first took charge in minute 18. That cost 9 MiB, as it had cost keeper 2. It ended at 85. |
| Its etcd's threads | 18 to 28 | 21.9 | 14 after that restart, and 28 for the last seven minutes. The other members ended at 27. |
| Keeper 1's etcd's memory, MiB | 73.1 to 81.7 | 80.8 | 70 to 74 for fifteen minutes; about 82 from minute 21, after a run of faults among the keepers. The first soak had the same step, and then stayed flat for fifteen minutes. |

These look like steps to a ceiling. But a keeper's second term added 3 to 4 MiB more (84 to 88, and 86 to 90), and keeper 2 gained
3 MiB in twelve minutes in charge. Neither is explained. The limits were not eased, and the soak was not run again. It would take
hours, with many changes of keeper, to show a ceiling.

### Fourteen machines again

The same machines and thirteen faults, in a new order and with new victims. No check failed. Of 1,218,770 samples 164,904 were used
and none was unaccounted for, over 2,773 versions and 127 commits. The longest block was 13.5 ms raw, the most sockets 31, and no
sample was on any remaining disk.

| Fault | Longest gap between versions during it, s | Next version after it, s | Every trainer back, s |
|---|---|---|---|
| Five stagers cannot send to the other three, 12 s | 2.2 | 0.01 | 4.2 |
| Two keepers and two stagers against the rest, 12 s | 2.9 | 0.56 | 2.4 |
| Three sides, a keeper in each, 8 s | no progress | 0.83 | 0.85 |
| A simulation machine cannot hear, 9 s; is paused, 7 s; loses power | 0.09; 0.10; 0.09 | 0.05 at most | 0.06 at most |
| A trainer's machine paused, 2 s | 0.16 | 0.07 | 0.34 |
| Trainers lose, repeat and reorder packets, 10 s | 0.33 | 0.26 | 0.27 |
| Keepers' disks held to 60 operations a second, 10 s | 0.72 | 0.00 | 0.02 |
| Power lost on two keepers; on every trainer's machine | | 2.4; 6.7 | 2.6; 10.4 |
| Power lost everywhere just after a commit; and again, with a keeper destroyed | | 6.6; 6.2 | 8.8; 10.7 |

For the last two, each keeper is frozen as it sees a commit. The first time, one of the three missed it and stayed awake.

### By hand

Eleven runs with small clients of their own, which are not in the repository: three keepers, two ranks, two or three trainers, and
five times the load that they could take or more. There were 124 faults: kills, pauses of 2 or 6.5 s, and wrong steps. Each run had
its bytes, hashes, gradient weights, used set, commits and last checkpoint held against the clients' records, as the observer does.
No check failed. Planting a wrong hash, a wrong weight and a missing sample in the records made them fail.

| What | Runs | Seen |
|---|---|---|
| Two bridges, killed and paused, on a writer that discards | 2 | Of 8,698 steps due, 968 were reported skipped, and the rest were whole |
| Fortran ranks | 2 | Every cell and row was right; the longest block was 40 ms raw |
| Weights of 1 : 2 : 3 : 6 by kind and rank, from Python | 2 | Used 1 : 2.0 : 2.9 : 5.8 and 1 : 1.9 : 2.8 : 5.6. The Fortran runs had them too, and were alike. |
| A crash of everything, then `headrace move` | 2 | Four moves lost no commit |
| A wrong optimizer step, some with a keeper or feeder killed at once | 3 | With two replicas, each of 16 went back to a commit. With three, each of 8 was outvoted with no restore. No gradient from spoilt weights was summed. |
| Particles paired by id | All but the bridges' | 5.0 million rows were right, 1.2 million of them rightly unmatched |
| Status, twice a second | All | 1,724 answers, none an error, the slowest in 3.1 s. Whether its verdicts were apt was not judged. |

These runs had no partitions, no openPMD and no MPI.

### Changed tests, read by somebody else

| Change | As strict? |
|---|---|
| The soak's rule for checkpoints | **No.** The median is stricter, but a late peak of five files would have passed. The last third's peak may now not exceed the earlier peak, or three files. Both soaks' readings pass that. |
| The soak's rule for keepers' descriptors | Yes. Sorting keeps every reading, so any keeper's growth lifts some place. |
| The observer leaves held-out steps out of its test of bias, and counts them in its totals | Yes. Their share is checked apart, and none may be in a gradient. |
| The observer's short fault run; the keeper's disk | Stricter: two restores; both kinds of file, read from the directory itself |
| Slurm's time limit: slower trainers, and a wait for full buffers | Yes. No assertion went, and the overload no longer depends on the machine. |
| The same test: small buffers for the job that resumes | For the time limit, yes: that job has the default ones. But the last drain of a resumed job is no longer tried with them, as it was not when the test was first written. |
| The simulator accepts `no_target` and `target_dropped`, and `held_out` as an end | Yes. The reasons are held to the puts, and the end needs a share above 0. It cannot tell whether a target that was not copied could have been. |
| The simulator accepts `run_ended` for a pair with no target | **No.** That excused a pair whose rank had skipped the target long before the stop. It no longer does, and seeds 2,000,000 to 2,000,499 pass. |
| `match=` in `tests/meshes`, and the observer's C binding | Yes. Old cases name the rule that they had, with the same seeds and assertions. |
| A bridge's test waits until its processes have stopped | Yes. It asserts the same, and the fault now lands where it was meant to. |

## The third round, at commit 5819b60

After the fix to the keepers' memory, by a third person who read neither `src/` nor the clients' code. No rule was changed.
Both soaks passed, one narrowly. **One chaos seed of 26 failed.** Changes to `src/` after 5819b60 are not covered.

### Two more soaks

The seed that had failed, and a new one, side by side on the shared machine: 30 minutes and 45 faults each. No check failed, and no
sample was unaccounted for. Gauges are given from the middle third to the last, for the process that rose most.

| | Seed 200 | Seed 300 |
|---|---|---|
| Samples; versions; commits | 3,831,108; 27,282; 894 | 3,840,816; 27,221; 892 |
| Longest block, ms | 7.7 (16 raw) | 30 (2,003 raw, in a run that pauses ranks) |
| Longest recovery, s | 1.7 | 0.7 |
| Healed goodput, with the machine 73% busy before and 14% after | 1.10 | 1.14 |
| Keeper's memory, MiB | 72.8 to 78.3, limit 80.4 | 71.4 to 74.2, limit 79.0 |
| etcd's memory, MiB | **55.3 to 61.4, limit 62.1** | 55.8 to 61.1, limit 62.6 |
| etcd's threads | 11 to 11 | 11 to 11 |
| Any other role's memory | 2.2 MiB more at most | 2.6 MiB more at most |
| etcd's directory; the checkpoints' median and peak, MiB | 122; 2.8 and 4.1 | The same |

**etcd's memory is lower, but not shown to be level.** Each member that was never killed went from 42 to 46 MiB in the first three
minutes to 61 or 62 in the last. In seed 300 it stayed there for the last nine minutes; in seed 200 it was still rising by about 1 MiB in
three minutes. A keeper still rises in steps, of up to 5.5 MiB, and none ended above 78.3. Only a run of hours would show a ceiling.
Driven faster than life, etcd has one near 70 MiB: see [etcd.md](etcd.md#where-a-members-memory-levels-off).

### Chaos on quiet machines

One seed at a time on each of 13 virtual machines of 8 cores, whose speeds vary: 735 faults, 48,381 versions and 18,005,178 samples.

| Seed | Large, wire | Ways in | Faults | Violations | Unaccounted | Longest block, ms | Longest recovery, s | Healed goodput | Machine busy before and after, % |
|---|---|---|---|---|---|---|---|---|---|
| 204 | model, float32 | meshes, c, held-out | 28 | 0 | 0 | 25.8 | 2.44 | 0.906 | 46, 48 |
| 205 | model, bfloat16 | meshes, c, held-out | 28 | 0 | 0 | 5.4 | 2.56 | 1.022 | 42, 43 |
| 206 | both, float32 | meshes | 29 | 0 | 0 | 171.9 | 4.94 | 0.92 | 51, 49 |
| 207 | both, float32 | meshes, c, held-out | 28 | 0 | 0 | 73.3 | 1.69 | 1.013 | 50, 52 |
| 209 | small, float32 | c, held-out | 29 | 0 | 0 | 53.4 | 4.3 | 0.918 | 32, 34 |
| 300 | model, bfloat16 | held-out | 28 | 0 | 0 | 6.5 | 5.41 | 1.002 | 46, 45 |
| 301 | model, float32 | meshes, held-out | 28 | 0 | 0 | 35.9 | 4.5 | 1.002 | 48, 51 |
| 302 | both, float32 | meshes, c, held-out | 29 | 0 | 0 | 68.7 | 1.67 | 1.108 | 46, 46 |
| 303 | both, float32 | meshes, c | 28 | 0 | 0 | 87.0 | 2.47 | 0.979 | 46, 47 |
| 304 | small, float32 | c, held-out | 28 | 0 | 0 | 5.3 | 2.64 | 1.057 | 26, 21 |
| 305 | small, bfloat16 | meshes, c, held-out | 29 | **20** | **426** | 11.6 | 4.07 | 1.003 | 35, 38 |
| 306 | steps, float32 | meshes, c, held-out | 27 | 0 | 0 | 93.6 | 2.24 | 0.976 | 36, 33 |
| 307 | steps, float32 | c | 28 | 0 | 0 | 142.8 | 2.37 | 1.02 | 33, 35 |
| 308 | model, float32 | c | 29 | 0 | 0 | 40.2 | 2.27 | 0.953 | 46, 45 |
| 309 | model, float32 | c, held-out | 28 | 0 | 0 | 21.0 | 2.4 | 0.999 | 37, 39 |
| 310 | both, bfloat16 | meshes, c, held-out | 28 | 0 | 0 | 114.5 | 4.34 | 0.992 | 52, 51 |
| 311 | both, float32 | meshes, c, held-out | 29 | 0 | 0 | 110.0 | 2.31 | 1.009 | 53, 52 |
| 312 | small, float32 | meshes, c, held-out | 28 | 0 | 0 | 21.2 | 2.38 | 0.946 | 35, 37 |
| 313 | small, float32 | meshes | 28 | 0 | 0 | 10.1 | 4.04 | 0.94 | 43, 38 |
| 314 | steps, float32 | held-out | 29 | 0 | 0 | 91.4 | 2.38 | 1.018 | 38, 36 |
| 315 | steps, bfloat16 | none | 28 | 0 | 0 | 89.3 | 2.5 | 0.853 | 27, 31 |
| 316 | model, float32 | meshes, c, held-out | 27 | 0 | 0 | 6.0 | 2.58 | 1.024 | 48, 48 |
| 317 | model, float32 | c | 29 | 0 | 0 | 11.5 | 4.1 | 0.93 | 37, 45 |
| 318 | both, float32 | meshes, c, held-out | 28 | 0 | 0 | 92.2 | 4.25 | 1.018 | 50, 50 |
| 319 | both, float32 | meshes, c | 28 | 0 | 0 | 110.2 | 2.42 | 0.968 | 48, 50 |
| 320 | small, bfloat16 | held-out | 29 | 0 | 0 | 6.7 | 1.67 | 1.029 | 30, 25 |

No target was missed. The five seeds that had healed to 0.49 to 0.74 on a saturated machine healed to 0.91 to 1.02, so those misses
were most likely the machine's. The commit differs too, and each was run once. The longest raw block was 9.0 s, in a run that pauses
ranks. One double fault did not land in each of 306 and 316.

The first start of 13 seeds was stopped before any fault, as the keepers never met. These machines set `arp_ignore=1`, which the
benchmark's router inherits in its namespace. For the runs above, one line added to `chaos_site.py` set it to 0 there.

### Seed 305 failed

A simulation node was killed, and within about a second everything was. In between, ranks 2 and 3 had started again and put steps 144 and
145: 426 samples in 20 lots, none marked staged. No record of those two incarnations reached the ledger.

Asked about such a sample, `Ledger.fate` says `open`, which is true. But `open_ranges()` has nothing for those incarnations, and
the ranks' earlier ranges start at steps 153 and 152. So a reader of the closed ledger is not told that these puts may exist, as P1
promises. The observer counts them as unaccounted for, under P2; the ledger's own count is 0. No staged sample was affected, and
every other check held. The simulator cannot find this, since it asks for a range only for incarnations that the ledger has heard of.
The check was not eased, and the seed was not run again. [The fix](open-ranges.md) came afterwards.

### Fourteen machines, a third time

The same thirteen faults, in a new order and with new victims. No check failed. Of 1,063,371 samples 131,030 were used and none was
unaccounted for, over 2,282 versions and 108 commits. The longest block was 19.9 ms raw, the most sockets 30, and no sample was on
any remaining disk.

| Fault | Longest gap between versions during it, s | Next version after it, s | Every trainer back, s |
|---|---|---|---|
| Five stagers cannot send to the other three, 12 s | 2.2 | 0.06 | 2.0 |
| Two keepers and two stagers against the rest, 12 s | 3.2 | 0.64 | 3.1 |
| Three sides, a keeper in each, 8 s | no progress | 2.2 | 4.4 |
| A simulation machine cannot hear, 9 s; is paused, 7 s; loses power | 0.09; 0.11; 0.10 | 0.05 at most | 0.06 at most |
| A trainer's machine paused, 2 s | 0.16 | 0.06 | 0.27 |
| Trainers lose, repeat and reorder packets, 10 s | 0.31 | 0.06 | 0.07 |
| Keepers' disks held to 60 operations a second, 10 s | 1.3 | 0.21 | 0.22 |
| Power lost on two keepers; on every trainer's machine | | 2.9; 8.0 | 2.9; 12.1 |
| Power lost everywhere just after a commit; and again, with a keeper destroyed | | 9.1; **11.4** | 12.9; 14.3 |

The last row is slower than in both earlier rounds (6.2 to 7.1 s). It counts from the order to start the processes, whereas
chaos's target of 10 s counts from when a quorum and a trainer are up. Of the 11.4 s, 8.1 passed before a keeper took charge.

The logs account for it afterwards. The earlier rounds' figures are from their three runs with a keeper destroyed.

| Part of the 11.4 s | s | Earlier | Why |
|---|---|---|---|
| Starting Python, until a stager listens | 1.7 | | On 2 cores, beside a trainer's imports |
| Until the first etcd member starts | 2.2 | About the same | The roll call waits 2 s for the absent keeper |
| Until the second does | 1.9 | 0.9 to 2.1 | It hears that one is running, so it first looks for a quorum to join. Each look waits out both peers. |
| etcd's election, and its first entry | 0.1 | Under 0.3 | |
| Until a keeper takes charge | **2.1** | Next to none | This time the destroyed keeper was the one in charge. The others never heard it, so they watch the head for 2 s. |
| Until the commit is restored | **3.2** | 1.2 to 1.6 | A bug: one dead stager stayed a member, so the keeper gave its trainer 3 s, not 1 s. See [bugs.md](bugs.md). |

The bug is fixed. The other waits are as they were: those of the roll call guard against an old disk. On loopback, with three keepers
and a load of up to 35, taking charge took 1.3 to 2.4 s with all there and 5.8 to 7.0 s with the one in charge gone (six runs each).
Under Go's own settings it took 1.7 to 1.8 s and 6.0 to 7.5 s (three each), so `GOMAXPROCS=4` and `GOGC=50` are not the cause.

The 9.1 s cannot be split like this, since the log of the keeper in charge went with its machine. Slow starts would explain it:
stagers listened after 2.7 s, not 1.1, and even with the keepers untouched trainers took 8.0 s, not 6.1.

### Three more changed tests, read by somebody else

| Change | As strict? |
|---|---|
| The soak's limit on the checkpoints' late peak | Stricter: it only adds a check. Against the first rule it excuses just a third file, so long as the median is two files. |
| The simulator's `run_ended` for pairs | Stricter: whatever it excuses was excused before. It still accepted `run_ended` for the last pairs of a rank that died long before the stop; see below. |
| `_send` became `_swap` in a planted bug of the simulator | Yes. The bug, the seeds and the wanted violation are the same, and it is still caught. |

That leniency hid a false reason. A running feeder sees the death at once, and writes `no_target`. But one that was paused across
both the death and the stop read the keeper's link first, and wrote `run_ended`, as a test with real processes showed for both
libraries. Once the run has stopped, a feeder now looks at the rank's socket before it gives up any pair. The simulator no longer accepts
`run_ended` for a waiting pair whose rank went or rewound while the run was running, and a planted bug shows that it notices.
Seeds 2,000,000 to 2,000,399 pass. They did not find the false reason, so the test with real processes is what guards against it.

## The fourth round, at commit b2463b2

A wider search, by a fourth person who read neither `src/` nor the clients' code. No rule was changed, and no seed was run twice. Chaos now clears
`arp_ignore` in its own namespace. **A short soak failed, and five chaos seeds missed a target.** Later changes to `src/` are not covered.

**Chaos, seeds 400 to 495,** one at a time on each of 24 virtual machines of 8 cores, whose speeds vary. No check failed, and no sample
was unaccounted for, over 2,708 faults, 181,755 versions, 345 restores and 68,778,086 samples. Twelve double faults did not land,
and none was skipped. The longest block was 147 ms (9.0 s raw, in a run that pauses ranks), the longest recovery 5.5 s, and the most
sockets 44. Seed 305's case did not come back, though it was not yet mended: passing seeds are no evidence for its fix.

Healed goodput had a median of 1.00, and ranged from 0.61 to 1.79. These five were below the target of 0.8:

| Seed | 400 | 406 | 458 | 468 | 478 |
|---|---|---|---|---|---|
| Healed goodput | 0.79 | 0.73 | 0.74 | 0.65 | 0.61 |
| Machine busy before and after, % | 27, 36 | 47, 62 | 32, 50 | 49, 70 | 43, 69 |
| Time taken by the machine's host, against its own work, over all its runs, % | 1 | 9 | 10 | 7 | 9 |

Four were on the six machines that lost 5% or more to their hosts, which suggests a cause and does not prove it. In seed 400 about half
is the observer's: a restarted trainer draws its batch size anew, and a step's fresh samples fell from 8.5 to 7.5.

**A soak of 8 minutes, seed 400, failed on one gauge.** A feeder's memory went from 57.5 to 65.6 MiB, against a limit of 64.4. It rose
in one step, when a rank put a step larger than every buffer, and stayed level for the 75 s that were left. In seed 300 the same fault
took a feeder to 64.5 MiB, and it came back. This looks like freed memory that is kept, and not a leak; the run was too short to tell.
The five promises held.

**Fourteen machines,** with the thirteen faults in a new order. No check failed. Of 1,074,895 samples 114,745 were used and none was
unaccounted for, over 2,174 versions and 110 commits. The longest block was 15 ms raw, the most sockets 31, and no sample was on any
remaining disk. After power was lost everywhere, the next version took **10.5 s** from the order to start, and 8.8 s with a keeper destroyed too.

### Why that soak failed

It was not freed memory. Rank 3 reserves 8 MiB of ring at its start (4 asked for, and one chunk), and its own resident memory shows
that from the first reading: 49 MiB against its neighbour's 42, and 0.1 more after the fault. The feeder maps the same ring, but the kernel counts a
page for it only once it has read that page. The large step was the first to reach the far end, so the feeder's figure rose by 8.1 MiB
while the node's memory did not. In a run of five such steps, feeders' private memory stayed within 31.2 and 32.1 MiB, and only the shared part moved.

So the gauge was wrong, and is replaced: a feeder's memory is now its private memory and all that its rings have been given, read or not. That
counts every page that it counted before. The rule and its slack are the same.

## The tests changed for open ranges, read by somebody else

| Change | Was the old one wrong? | As strict? |
|---|---|---|
| The simulator's open ranges | Yes: it excused every incarnation that the ledger did not know | Stricter. With no rank ever in doubt 6 of 100 seeds fail, and with no trace 2. But doubting every rank after any loss passed all 100; it is now caught. |
| The simulator's `run_ended`, and `check_seeds` | Too lenient | Stricter, with a planted bug. The shared loop keeps the seeds and the counts. |
| The observer's `(rank, 0, 0)` | Yes: that range covered nothing | It was looser: any fault at all allowed such a range. Now none may go to a known rank if the first feeders lasted. A forgotten incarnation is caught if any of it was staged or used. |
| The benchmarks' accounts | No | Yes. The new ranges excuse nothing for a rank that has lots. |
| The rig, two hostile tests, and the Fortran ranks' accident | Only in wanting no range where the ledger cannot rule one out | For samples, yes: every put must be on record. They accept `(rank, 0, 0)` only where a feeder vanished. |
| The ledger's fates and export | Yes: they lacked the new range | Yes, the lists are exact. |
| No shared file | No, but feeders now leave a trace | Yes: it allows one named file of 20 bytes. |
| Killing everything | Yes: it raced with a trainer's exit | Yes. It only waits, and asserts the same. |
| Supervision's short wait for feeders, and Slurm's paths | No | Yes, no assertion changed. |

The reading found one wrong answer. If a relay delivered a dead feeder's last page after its successor's first, the blind spell ended
before it began, and that page cleared its ranks. A spell now ends after its last page. Entries are still only a rough clock: a page
that is held up across another node's whole spell clears a rank that may have moved there. With 32,768 ranks and 4,096 lost feeders,
the ranges took 0.65 s on a busy machine.

## The fifth round, at commit daea59a

By a fifth person who read neither `src/` nor the clients' code, on virtual machines whose speeds vary, with the C library built
from that commit. No rule was changed. **Aimed kills broke P1 in two cases.** The rest found nothing.

**Chaos, seeds 500 to 547,** one at a time on each of 12 machines of 8 cores. No check failed, no target was missed and no sample
was unaccounted for, over 1,358 faults, 97,693 versions, 166 restores and 30,255,387 samples. Two double faults of seed 502 did not land.
The longest block was 112 ms (9.0 s raw, in a run that pauses ranks), the longest recovery 5.2 s, and the most sockets 34. Healed goodput
ranged from 0.88 to 1.14.

**Two soaks,** of 30 minutes and 45 faults, each on a machine of its own. No check failed, and no sample was unaccounted for. Gauges are in MiB,
from the middle third to the last, for the process that rose most. The feeders were also read by the old gauge, from outside, and held to the same rule.

| | Seed 500 | Seed 501 |
|---|---|---|
| Samples; versions; commits | 3,829,891; 29,080; 891 | 3,842,411; 29,180; 892 |
| Longest block, ms | 5.6 (8.2 raw) | 22 (25 raw) |
| Longest recovery, s; healed goodput | 0.66; 1.02 | 1.43; 0.94 |
| Keeper's memory | 71.7 to 74.4 | 73.4 to 76.3 |
| etcd's memory | 58.4 to 62.4, limit 65.3 | 54.7 to 57.3, limit 61.4 |
| Stager's memory | 91.4 to 93.2 | 90.7 to 93.2 |
| Feeder's memory | 66.5 to 67.1 | 66.0 to 67.1 |
| The same by the old gauge | 57.5 to 61.6, limit 64.4 | 59.8 to 62.6, limit 66.8 |

**Seed 305, repeated once after the fix,** passed, with 16 open ranges. A seed does not fix the timing, so that shows little.

**Fourteen machines,** with the thirteen faults in a new order. No check failed. Of 1,073,246 samples 156,227 were used and none was
unaccounted for, over 2,786 versions and 113 commits. The longest block was 6.1 ms raw, the most sockets 32, and no sample was on any
remaining disk. After power was lost everywhere, the next version took 6.9 s from the order to start. With a keeper destroyed too it took
8.5 s, and every trainer was back after 11.7 s. No partition that left a quorum stopped versions for more than 3.6 s.

### Kills aimed at a rank's start

Random faults seldom meet seed 305's case, so a small client, which is not in the repository, aimed at it. Each trial is a run of its own,
so that no other trial can supply the range. A rank, in Python or C, is killed, finishes or rewinds. It starts again at an earlier step, on its
node or another, and is killed with that node's feeder 0 to 40 ms after its first put. Keepers are paused in about half of the trials. Then the run is
closed, and every receipt must be in the ledger or in an [open range](../docs/ledger.md#open-ranges).

| The feeder that dies | Trials | Incarnations never heard of | Trials with puts in no range |
|---|---|---|---|
| Is running | 101 | 4 | 0 |
| Is running, and the keepers are paused | 78 | 3 | 0 |
| Was frozen just before the rank started | 57 | 57 | 0 |
| Never reached a keeper, but another of its node did | 60 | 60 | 0 |
| Never reached a keeper, nor did any of its node | 4 | 4 | 4, as [guarantees.md](../docs/reference/guarantees.md#what-is-not-promised) allows |
| Was frozen; the rank had finished its only incarnation, and starts on another node where other ranks run | 12 | 12 | **4** |
| Was frozen; the rank's first process is still running | 12 | 12 | **11** |

The first five rows are 300 trials drawn at random. The last two were forced, to try the assumptions in [open-ranges.md](open-ranges.md).
In the first of them, the eight that passed are those in which the rank started yet again. In the second, the process that lives on clears its rank.
Each failure left 2 to 8 puts with no range. `fate` called them `open`, and the audit found nothing. But guarantees.md said that a rank which starts
and dies with its feeder has a range, and excepted neither case. No failed trial was run again.

In most of the fourth row a feeder was killed to make way for the one that never reached a keeper, which may itself have given the range.
In 20 of the 300, a rank that ran undisturbed elsewhere was put in doubt too.

### The last changes to the checks, read by somebody else

They were read, and their tests were not run again.

| Change | As strict? |
|---|---|
| The gauge of a feeder's memory | Nearly. No reading is lower than before, and a ring that is held but never read now counts. But in the soaks' middle minutes it read 6.4 to 9.1 MiB higher, and the rule allows 5% of that: so a private leak may be **0.3 to 0.5 MiB larger** than before, on an allowance of about 7. |
| The observer's `FeedersSurvived` | Stricter: it only adds a check. That is made only if no feeder was ever restarted, so it says little in chaos. |
| The simulator's check on needless ranges | Stricter: the old condition is kept whole, beside a new one with a planted bug. |
| The run at 3x overload with nothing planted, folded into another test | Yes. That test begins with the same run and the same assertion. |
| The page's test kills a stager only once its buffers are full | For what is promised, yes: no assertion went. The live view of a kill at full speed is no longer tried, and can miss every lost sample. |

## The sixth round, at commit 478dde9

After the fix for a finished rank that moves, by a sixth person who read neither `src/` nor the clients' code. The machines were like the fifth
round's, the seeds new, and no rule was changed. **That fix holds, but aimed kills broke P1 in a third case, and a soak failed.**

**Chaos, seeds 1000 to 1029.** No check failed, no target was missed and no sample was unaccounted for, over 849 faults, 59,612 versions,
105 restores and 19,397,321 samples. One double fault of seed 1003 did not land. The longest block was 149 ms (9.0 s raw, in a run that pauses
ranks), the longest recovery 4.3 s, and the most sockets 43. Healed goodput ranged from 0.825 to 1.23.

**Two soaks,** given as in the fifth round. The five promises held in both, and no sample was unaccounted for. [Seed 1001 failed](#seed-1001-failed) on one kind of gauge.

| | Seed 1000 | Seed 1001 |
|---|---|---|
| Samples; versions; commits | 3,832,859; 28,586; 883 | 3,855,748; 27,180; 884 |
| Longest block, ms | 25 (25 raw) | 34 (52 raw) |
| Longest recovery, s; healed goodput | 1.22; 0.89 | 1.23; 0.95 |
| Keeper's memory | 73.3 to 74.6 | 71.4 to 73.3 |
| etcd's memory | 62.3 to 63.5, limit 69.4 | 54.4 to 59.6, limit 61.1 |
| Stager's memory | 91.8 to 93.5 | 90.5 to 91.6 |
| Feeder's memory; by the old gauge | 67.2 to 67.4; 60.1 to 60.5 | 66.1 to 67.0; 57.3 to 58.8 |
| The checkpoints' peak | 4.1 to 4.1 | **4.1 to 5.5, limit 5.3** |

**Fourteen machines,** with the thirteen faults in a new order. No check failed. Of 1,203,014 samples 189,130 were used and none was
unaccounted for, over 3,108 versions and 127 commits. The longest block was 7.4 ms raw, the most sockets 30, and no sample was on any
remaining disk. After power was lost everywhere, the next version took 7.0 s from the order to start. With a keeper destroyed too it took
8.8 s, and every trainer was back after 11.2 s. No partition that left a quorum stopped versions for more than 3.1 s.

### Seed 1001 failed

The checkpoint directories of two keepers reached 5.5 MiB, which is four files, in one reading of 806. Two seconds later they were back at their usual 2.8.
Every node had just been muted for 9 s, during a checkpoint. The keeper then committed two versions within 0.14 s, which probably left no time to remove
the older files. That is a spike and not growth, but the rule allows no new peak beyond three files. The rule stands, and the seed was not run again.
The keeper was changed for it in aee8ad7, after the seventh round.

### The aimed kills again

| Case | Trials | Incarnations never heard of | Trials with puts in no range |
|---|---|---|---|
| Drawn at random, as before | 188 | 72 | 0 |
| The same, where no feeder of the node ever reached a keeper | 2 | 2 | 2, as guarantees.md allows |
| The rank had finished, starts on another node where other ranks run, dies with its frozen feeder, and never comes back | 48 | 48 | 0 |
| The rank had finished and never comes back; the rest is drawn at random | 48 | 24 | 0 |
| The rank is killed or finishes **while its feeder is paused**, starts on another node, and dies with that one's frozen feeder | 18 | 18 | **18** |

The last row tries what an earlier reading had guessed: that a page which is held up clears a rank that has moved. The first feeder was woken
0.5 s or 8 s after the kill, or after the second's successor had started. Only then could it report the first incarnation's end, so the ledger
seems to take that incarnation to have lasted. The rank had one process at a time. Each trial left 1 to 7 puts with no range; `fate` called
them `open`, and the audit found nothing. No failed trial was run again.

The fifth round's failed runs were read again with this commit. All 4 with a finished rank now have their range. Of the 11 with
**two processes for one rank, 10 still have none**. That case was not fixed, but written into guarantees.md as an exception. The same edit
widened another exception, from a start before its node's first feeder to one at any time when the node has no feeder.

The fix has a price. A rank that ran undisturbed elsewhere was put in doubt in 77 of the 190 random trials, against 20 of 300 before. With no
successor to the dead feeder, that was 28 of 29 trials in which the rank finished within about a second of the kill, and 2 of 20 in which it ran 6 s more.
The random trials were stopped at 190 of the 288 planned, once the third case had been found.

### Two more changed tests, read by somebody else

| Change | As strict? |
|---|---|
| `ledger/test_unheard`: a finished rank is in doubt too | Yes. Three old cases wanted the very answer that broke P1. Every list is still exact, the old story is kept with the right answer, and a rank that ran on must still have no range. Two of the new cases fail at daea59a. None has a living feeder's page arrive late, so the failure above passes them. |
| `cli/test_supervision`: the wait for feeders is cut to 0.1 s | Yes. Its feeders are `sleep` and never listen, and no assertion changed. The wait itself is tried in `system/test_late_feeder`; its limit of 20 s is not. |

## The seventh round, at commit 5fa1fac

After the fix for a paused feeder's late page, by a seventh person who read neither `src/` nor the clients' code. The machines were like the fifth
round's, the seeds new, and no rule was changed. No seed was run twice. **That fix holds, and puts were in no range only in the stated
exceptions. But one of the two soaks failed.**

**Chaos, seeds 3000 to 3029.** No check failed and no sample was unaccounted for, over 848 faults, 59,852 versions, 100 restores and
19,534,726 samples. Two double faults of seed 3007 did not land. The longest block was 144 ms (2.0 s raw, in a run that pauses ranks), and the most
sockets 37. Healed goodput had a median of 1.01, and a seed's longest recovery one of 2.5 s. **Two seeds missed a target:**

- Seed 3001 had no version for **10.7 s**, against 10. By the logs, a keeper that had just been given an old disk was still joining etcd again when a split
  of 9 s cut off another. So no side had a quorum until the split ended, which the benchmark does not allow for.
- Seed 3026's healed goodput was **0.787**, against 0.8. Its machine was 31% busy before and 49% after. The cause was not found.

**Two soaks,** given as before. The five promises held in both, and no sample was unaccounted for. [Seed 3001 failed](#seed-3001-failed) on one gauge.
The feeders were not read by the old gauge this time.

| | Seed 3000 | Seed 3001 |
|---|---|---|
| Samples; versions; commits | 3,847,811; 28,451; 886 | 3,848,094; 28,438; 890 |
| Longest block, ms | 28 (28 raw) | 30 (4,005 raw, in a run that pauses ranks) |
| Longest recovery, s; healed goodput | 1.43; 0.99 | 1.60; 0.97 |
| Keeper's memory | 71.7 to 75.1 | 70.9 to 74.6 |
| etcd's memory | 55.8 to 62.3, **close to its limit of 62.6** | 58.4 to 63.8, limit 65.3 |
| Stager's memory | 93.6 to 93.7 | **93.6 to 115.4, limit 102.3** |
| Trainer's memory | 357.9 to 357.9 | 357.9 to 372.3, limit 379.8 |
| Feeder's memory | 67.0 to 68.2 | 66.3 to 67.2 |
| The checkpoints' peak | 4.1 to 4.1 | 4.1 to 4.1 |

**Fourteen machines,** with the thirteen faults in a new order. No check failed. Of 1,102,134 samples 146,847 were used and none was
unaccounted for, over 2,599 versions and 116 commits. The longest block was 20 ms raw, the most sockets 31, and no sample was on any
remaining disk. After power was lost everywhere, the next version took 7.9 s from the order to start. With a keeper destroyed too it took
8.8 s, and every trainer was back after 12.2 s. No partition that left a quorum stopped versions for more than 4.1 s.

### Seed 3001 failed

In the soak's seventeenth minute a trainer was paused for 9 s. Its stager grew by 21.8 MiB in one step, and stayed there for the 13 minutes that were left.
The trainer grew by 14 MiB on waking, and kept that too. The other stagers were flat. The step is close to this run's `update_log_mb` of 24, so it may be
updates that waited for the trainer, whose memory was not given back. That is a guess. It looks like a high-water mark and not a slope, but the run had no second
such pause to show whether it grows again. Neither the rule nor the system was changed for it, and the seed was not run again. It was later [traced and mended](arena.md).

### The aimed kills a third time

Six trials ran at once on each machine of 8 cores, which kept it about 90% busy. In the forced cases, below the first two rows, the rank starts on another node,
dies with that node's feeder, and never comes back.

| Case | Trials | Incarnations never heard of | Trials with puts in no range |
|---|---|---|---|
| Drawn at random, as before | 594 | 242 | 0 |
| The same, where no feeder of the node ever reached a keeper | 6 | 6 | 6, as guarantees.md allows |
| The rank had finished: the fifth round's case | 18 | 18 | 0 |
| It is killed or finishes while its feeder is paused, for 0.5 s or 8 s more: the sixth round's case | 48 | 48 | 0 |
| It is killed, but a child that it forked lives on | 24 | 24 | 0 |
| The keepers had given up the other node's feeder, frozen or dead, and a successor comes later | 48 | 48 | 0 |
| The rank's first process is still running | 12 | 12 | **7**, as guarantees.md now allows |

The exception for a node with no feeder was reworded again, and now takes in a feeder that is alive but has been given up. Half of the sixth row says little,
since that node had no ranks and every rank was put in doubt.

### Needless ranges

A rank that ran undisturbed elsewhere was put in doubt in **326 of the 600** random trials, against 77 of 190 in the sixth round and 20 of 300 in the fifth.
So each fix has made the range say less about which ranks were hit.

| The feeder that dies | The bystander closes within about a second | It runs 6 s more |
|---|---|---|
| Is on record, and has had ranks | 153 of 280 | 0 of 127 |
| Is on record, and has had none | 54 of 55 | 21 of 23 |
| Never reached a keeper, and has a successor | 54 of 54 | 24 of 24 |
| Never reached a keeper, and has none | 20 of 22 | 0 of 15 |

The last page of a feeder with no ranks is probably older than every rank, so the second row may follow [the rule](../docs/ledger.md#open-ranges). But the second and third
contradict the sentence that followed it at this commit, that a rank which ran on through the loss has no range. The error is on the safe side.

### The tests changed with that fix, read by somebody else

They were read, and not run.

| Change | As strict? |
|---|---|
| `ledger/book`: a segment for each entry, and a page may say to which it is complete | Yes. It asserts nothing, and the default adds doubt. `read` no longer tries several entries in one segment; `head` still does. |
| `ledger/test_unheard` | Yes. No expected list changed, and two cases are new: a late report of an end, and a late last page. The old stories were given the new `Outlived` rows, and in one the rank that outlives its feeder now closes. So none shows any more that a rank which never closes is cleared. |
| `producer/test_faults`: a feeder that wakes does not vouch for a dead rank | It only adds a test, with real processes and an exact list. It gives the feeder a fixed second to hear a bulletin, so a slow machine could fail it wrongly. |

## The eighth round, at commit aee8ad7

After the change that makes a timed checkpoint wait a moment after a slow one, by an eighth person who read neither `src/` nor the clients' code. The machines were
like the fifth round's, the seeds new, and no rule was changed. No seed was run twice, and the aimed kills were not repeated. **One of the two soaks failed.**

**Chaos, seeds 6000 to 6023.** No check failed, no target was missed and no sample was unaccounted for, over 678 faults, 45,091 versions, 84 restores and
17,058,585 samples. Two double faults of seed 6007 did not land. The longest block was 155 ms (4.0 s raw), and the most sockets 34. Healed goodput ranged
from 0.88 to 1.13. A seed's longest recovery had a median of 2.4 s, and the worst was **9.8 s, close to the target of 10.** That was seed 6003,
in a split of 9 s just after a keeper was given an empty disk, much as in chaos seed 3001.

**Fourteen machines,** with the thirteen faults in a new order. No check failed. Of 1,080,059 samples 121,213 were used and none was
unaccounted for, over 2,173 versions and 111 commits. The longest block was 16 ms raw, the most sockets 31, and no sample was on any
remaining disk. After power was lost everywhere, the next version took 7.8 s from the order to start, and every trainer was back after 14.0 s. With a keeper destroyed too
these took 9.8 s and 13.0 s. No partition that left a quorum stopped versions for more than 2.0 s.

**Two soaks,** given as before. The five promises held in both, and no sample was unaccounted for. [Seed 6000 failed](#seed-6000-failed) on one gauge.

| | Seed 6000 | Seed 6001 |
|---|---|---|
| Samples; versions; commits | 3,910,215; 26,555; 897 | 3,871,879; 26,033; 895 |
| Longest block, ms | 48 (48 raw) | 41 (41 raw) |
| Longest recovery, s; healed goodput | 0.43; 1.05 | 0.71; 1.02 |
| Keeper's memory | 70.8 to 74.4 | 73.3 to 74.2 |
| etcd's memory | 54.4 to 59.4, limit 61.1 | 53.6 to 55.3, limit 60.3 |
| Stager's memory | 91.8 to 93.7 | 91.7 to 93.5 |
| Trainer's memory | 357.0 to 357.9 | 356.7 to 357.1 |
| Feeder's memory | 66.4 to 67.3 | 67.4 to 68.2 |
| Rank's memory | **45.7 to 68.7, limit 52.0** | 48.0 to 48.8 |
| The checkpoints' peak | 4.1 to 4.1 | 4.1 to 4.1 |

Neither soak muted every node for 9 s, as seed 1001 did, so they show little about its fix. In seed 6001 a trainer was paused for 9 s and no stager kept
a step of memory, though nothing was changed for seed 3001.

### Seed 6000 failed

Rank 0 twice put a step larger than every buffer. The first left it 2 MiB larger. The second, in the nineteenth minute, took it from 46.8 to 74.7 MiB. Nine seconds
later it was at 68.7, where it stayed for the 11 minutes that were left. Four such steps in the other ranks left about 4 MiB or less each. It looks like a high-water mark
and not a slope. Whether the producer keeps that memory, or the allocator keeps the observer's own large arrays, was not found. Neither the rule nor the system was
changed for it, and the seed was not run again. It was later [traced to the observer](high-water-marks.md).

## The ninth round, at commit 90dc661

By a ninth person who read neither `src/` nor the clients' code. The machines were like the fifth round's, the seeds new, and no rule was changed. No seed was run
twice. **The five promises held and no sample was unaccounted for, but two of the four soaks failed.**

| Chaos | Seeds 8000 to 8023 | Seeds 8024 to 8033, at the later 575286b |
|---|---|---|
| Faults; double faults that did not land | 677; 3 | 283; 1 |
| Samples; versions; restores | 16,386,206; 45,398; 83 | 6,952,996; 18,459; 34 |
| Failed checks | 0 | 0 |
| Longest block, ms | 124 (9,005 raw, in a run that pauses ranks) | 187 (4,004 raw) |
| Longest recovery, s | 4.4 | 4.2 |
| Least healed goodput | 0.88 | **0.683, against 0.8** |

That miss was seed 8026's. Its machine was 40% busy before and 63% after, and its host took 24% of its time. That is the likely cause, and was not proved.

**Fourteen machines,** with the thirteen faults in a new order. No check failed. Of 1,051,083 samples 124,618 were used, over 2,255 versions and 108 commits.
The longest block was 17 ms raw, the most sockets 31, and no sample was on any remaining disk. After power was lost everywhere, the next version took 8.2 s, and every
trainer was back after 16.2 s. With a keeper destroyed too these took 9.7 s and 13.9 s. No partition that left a quorum stopped versions for more than 3.9 s.

**Four soaks** of 45 faults each. Memory is in MiB, for the process of each role that came nearest to its limit.

| | Seed 8000 | Seed 8001 | Seed 8002 | Seed 8003 |
|---|---|---|---|---|
| Samples; versions | 3,864,825; 26,275 | 3,835,897; 25,651 | 3,859,938; 29,239 | 3,831,490; 26,453 |
| Longest block, ms | 46 | 45 | 30 | 12 |
| Longest recovery, s; healed goodput | 1.27; 0.91 | 1.60; 1.02 | 0.35; 0.94 | 1.27; 0.88 |
| etcd's memory, and its limit | 54.0 to 59.1; 60.7 | **52.0 to 59.5; 58.6** | 58.5 to 63.1; 65.4 | **53.2 to 60.6; 59.8** |
| Left below the limit: keeper; rank | 4.6; 6.2 | 4.8; 5.4 | 5.9; 6.2 | 6.6; 5.1 |
| Feeder; stager; trainer | 7.3; 7.6; 21.5 | 7.3; 8.0; 21.3 | 6.5; 6.4; 20.2 | 5.2; 8.6; 21.4 |
| The checkpoints' peak | 4.1 | 4.1 | 4.1 | 4.1 |

### Seeds 8001 and 8003 failed

In each, one etcd member rose in steps of 2 to 5 MiB from the seventeenth minute on, at faults among the keepers: another member was killed, the keeper
in charge muted, or a majority cut off. That is [the known rise](high-water-marks.md#etcd), but it needs less than was thought, since both runs had such faults in their
first half too. No member of the twelve ever passed 67.5 MiB. Both were still rising at the end, so these runs do not themselves show that it levels off.

### What is newly promised

These are the changes to `docs/` since a518bca. The README had none.

| Promise | Record |
|---|---|
| A stager's shared memory goes back after a burst | Seeds 8000 and 8001 each paused a trainer for 9 s. Its stager rose by 23 MiB, and was back 22 and 23 s later, as was the trainer by the end. The shared file's blocks fell too, so the memory was freed and not just unmapped. Those runs went on for 20 and 15 minutes with every sample's bytes and every replica's hashes right. |
| A paused trainer holds up to `update_log_mb` more | The same two bursts: 23 MiB of 24. The floor of 16 updates was not checked. |
| It does not go back where a GPU pins it, nor before its time | Tests: `system/test_memory`, `stager/test_ebb` |
| etcd's memory stops near 65 MiB | The soaks, as above |
| Buffers are averaged by samples, huge elements too | P3's hashes show that replicas agree on batch normalisation's, not that the mean is right. Tests: `trainer/test_replica` |
| The ring's first bytes name its layout | Both libraries were used in the runs. Tests, for a wrong one: `producer/test_limits` |
| What is too large to sum is `non_finite`; a load on a GPU holds the optimizer's state twice | Not checked. Chaos sends only NaN. |

### Two changed tests, tried by somebody else

**The observer's giant arrays (eefde38): the old test was wrong, and the new is as strict.** With no producer at all, the old rank rose by 23.3 MiB and failed; the new rose by none.
Old and new gave the same bytes, dtypes, shapes and strides in 7,072 arrays, of up to 12,000 tiles. In real runs with three giant steps the old rank went from 40 to 64 MiB and
the new stayed at 40. A planted leak of 3 MiB a giant was caught, and so was a reversed axis in giants alone. In a rank by itself, so were a producer that holds on to the
caller's arrays and one that leaves 8 MiB temporaries to malloc. Growth under the rule's 6 MiB passes. The old test failed those cases, but only as it failed a rank with no fault.
One thing does differ: a giant is made sooner, so the rank's next step follows it more closely.

**The feeder that wakes (e2143bb): the old test was wrong, and the new is as strict.** With the bulletin 1.5 s late, the old failed a sound feeder and the new passed it. A script then made
27 mutants of the feeder's lines that came with the test, and ran both with the Python library. The old caught 8. The new caught those and one more, by timing out. Three of them vouch for the dead rank, which is the bug
that it is there for. The other 18 pass both, and were not tried against other tests.

## The tenth round, at commit 3501414

After the last fix, by a tenth person who read neither `src/` nor the clients' code. The machines were like the fifth round's, the seeds new, and no rule was changed. No seed
of the observer's was run twice. **The five promises held in its 28 runs, and no sample was unaccounted for. But one soak failed, and so did the `overload` benchmark.**

| | Chaos, 9000 to 9023 | Fourteen machines | Soak 9000 | Soak 9001 | Soak 9002 |
|---|---|---|---|---|---|
| Faults | 678 | 13 | 45 | 45 | 45 |
| Samples | 17,530,052 | 1,121,157 | 3,853,538 | 3,841,666 | 3,841,581 |
| Versions | 45,768 | 2,062 | 26,546 | 27,428 | 26,273 |
| Failed checks; missed targets | 0; 0 | 0; none set | 0; 0 | 0; 0 | **1**; 0 |
| Longest block, ms | 220 (2,016 raw) | 11 (16 raw) | 25 | 17 | 7 (11 raw) |
| Longest recovery, s | 4.5 | 9.8 | 1.2 | 1.2 | 2.5 |
| Least healed goodput | 0.85 | | 1.05 | 0.96 | 0.96 |
| etcd's memory, MiB, and its limit | | | 43.2 to 49.4; **passed by 0.01** | 54.8 to 57.1; 61.6 | **50.5 to 61.6; 57.0** |
| Left below the limit: keeper; rank | | | 6.6; 5.6 | 6.5; 5.5 | 4.6; 6.2 |
| Feeder; stager; trainer | | | 6.9; 7.5; 20.4 | 6.9; 7.5; 19.5 | 6.5; 7.7; 20.2 |

Two double faults of chaos did not land. On the fourteen machines, after power was lost everywhere, the next version took 9.3 s and every trainer was back after 15.6 s.
No partition that left a quorum stopped versions for more than 4.3 s, and no sample was on any remaining disk.

### Seed 9002 failed

One etcd member was killed three times in the first thirteen minutes, which kept it small. It then rose from 41 to 62 MiB, through splits and pauses of the keepers.
That is [the known rise](high-water-marks.md#etcd). Another member touched 70.4 MiB, and ended at 63.1. The run's log and gauges were kept, but not its directory.

### Overload failed

Three runs of `overload --together`, each on a machine of 8 cores to itself. All three are in `benchmarks/results`.

| Taken by the host | Steps over 500 ms; the longest | Trainer bias; after the warm-up | Selection bias | Memory growth |
|---|---|---|---|---|
| 4.2% | **54; 1,070 ms** | **0.176**; 0.040 | **0.099** | 0.036 |
| 0.2% | **25; 856 ms** | **0.126**; 0.034 | 0.026 | 0.017 |
| 0.6% | **9; 665 ms** | **0.082**; 0.036 | 0.033 | 0.026 |

The steps are counted by the harness's stopwatch, and all were among a rank's first nine. Less waits for a core, no rank was blocked for over 266 ms in those, so the harness's own check of P1
passed; the audit sees raw time, and failed. From step 20 on the longest was 181 ms raw. The keep rate starts at 1, and for some seconds 96 ranks copy all they can on 8 cores.

All three had kept the promises at 5fa1fac, so short runs of the two commits took turns on six machines. A first comparison looked like a regression, until the commits swapped places.
In all, **7 of 18 runs at 5fa1fac had a step over 500 ms, and 11 of 17 at 3501414.** The bias was higher at 3501414 in 9 pairs of 17, and rose with the blocking. So the
state of the machine matters more than the commit. These runs show no regression, and are too few to exclude a small one. Single runs of four commits in between told nothing.

`learning` passed three times, at 1.056, 1.054 and 1.072 against a limit of 1.15; at 5fa1fac it gave 1.04 to 1.05. Its worst single seed had 1.135, on a machine whose host took a tenth of its time.

### New promises since 90dc661

The README had none. Those of `docs/` are [in the list](promises.md#odd-use).

### The changed tests

No limit, timing, workload or seed is looser, and `observer/` did not change. Old and new tests were run against old and new code.

| Test | As strict? |
|---|---|
| `producer/test_ring`: serials | Yes. The rows are still compared whole, with one more field. The old ones fail only on that field. |
| `producer/test_ring`: demand | Yes: the same inputs and expected rates, through a new signature, and a new case. The test now sums the flows itself, so only whole runs check that sum. |
| `simulator/test_laggard`, now `test_uneven` | Yes. The first case is the old scenario exactly, with a bound on hops added. The old test still passes. Both fail at 90dc661, and the three new cases fail at 18e9bae too. |
| `producer/test_unruly`: equal tallies (4c1eaf1) | The old one failed, and was wrong: its ring had no room to publish, so the total of 114 was right. The new one asserts that it publishes, expects the same 107, and fails at 90dc661. |
| `system/test_in_process` (aae4e98) | It hung once, and now waits until its put is staged before it closes. No assertion changed. It no longer closes a producer that no feeder has heard, which was never promised to deliver. |
| `cli/test_verbs` (8b88037), `cli/test_supervision` | Stricter by one wait removed; a renamed constant |

## The eleventh round, at commit c02ffbe

After the last fix, by an eleventh person who read neither `src/` nor the clients' code. The machines were like the fifth round's, and the seeds new. No seed of the observer's was run twice.
Ten runs were made earlier, at d946a92, while fixes were still landing. **No check failed in any of the observer's 39 runs, no sample was unaccounted for, and all six soaks
were flat. But `overload` missed its target for the trainers' bias twice in three, and two aimed kills met a known exception to P1.**

| | Chaos, 11100 to 11123 | Fourteen machines | Soaks 11100 to 11103 | Earlier: chaos, 11000 to 11007 | Earlier: soaks 11000, 11001 |
|---|---|---|---|---|---|
| Faults | 677 | 13 | 180 | 227 | 90 |
| Samples | 16,661,463 | 1,039,297 | 15,374,779 | 5,780,072 | 7,705,333 |
| Versions | 43,883 | 1,901 | 106,605 | 13,108 | 51,902 |
| Failed checks; missed targets | 0; 0 | 0; none set | 0; 0 | 0; **1** | 0; 0 |
| Longest block, ms | 177 (2,005 raw) | 8 (12 raw) | 46 | 260 (425 raw) | 49 (2,012 raw) |
| Longest recovery, s | 5.4 | 10.2 | 1.7 | 4.0 | 1.2 |
| Least healed goodput | 0.82 | | 0.91 | **0.58** | 0.91 |
| Least MiB left below the limit: etcd; keeper; rank | | | 2.6; 4.0; 5.0 | | 3.8; 3.8; 5.8 |
| Feeder; stager; trainer | | | 5.4; 6.1; 20.3 | | 6.5; 6.8; 20.4 |

No etcd member passed 67 MiB. The closest to its limit went from 57.3 to 61.5, so a member can still rise a little late in a run.
Seed 11003 missed the target of 0.8 for healed goodput. Its machine was 39% busy before and 73% after, and the host took a sixth as much time as the machine used. The cause was not traced.
Three double faults of chaos did not land. On the fourteen machines, after power was lost everywhere, the next version took 10.2 s and every trainer was back after 15.0 s.
No partition that left a quorum stopped versions for more than 3.6 s, and no sample was on any remaining disk.

### Sixty more aimed kills

They were drawn at random, as in the seventh round, and 34 incarnations were never heard of. In 58 trials every put was on record or in a range. **In seeds 11005 and 11027, eight puts were in none.**
Those were the only two in which no feeder of the node ever reached a keeper, which guarantees.md excepts. Their ranks were declared, but had been heard of on another node.
The bystander got a [needless range](#needless-ranges) in 36 trials.

### Overload missed on bias

Three runs of `overload --together`, each on a machine of 8 cores to itself. The promises held in all, and memory and shedding met their targets.

| Taken by the host | Steps over 500 ms raw; the longest | The longest, less waits for a core | Trainer bias; after the warm-up | Selection bias |
|---|---|---|---|---|
| 0.8% | 5; 652 ms | 194 ms | **0.086**; 0.035 | 0.037 |
| under 0.1% | 1; 627 ms | 94 ms | **0.055**; 0.015 | 0.037 |
| 0.1% | 0; 381 ms | 207 ms | 0.037; 0.035 | 0.040 |

Both misses of the limit of 0.05 were by region, in the warm-up. So [the first seconds](first-seconds.md) are better than in [the tenth round](#overload-failed), but not cured.
The blocks are by the harness's stopwatch. Two of these runs would have failed the old audit, which judged raw time.
On 32 calm cores the same code met every target in three runs, with a trainer bias of 0.022, 0.021 and 0.036. So the miss goes with a start that is short of cores.

`learning` passed three times, at 1.042, 1.080 and 1.094 against a limit of 1.15. Each is the median of three seeds, and **one seed of the nine gave 1.182.**
In one run of `precision`, bfloat16's loss at equal time was 0.976 of float32's. In one of `bridge`, a paused bridge still blocked its writer for 1.6 s. One of the bridge's
own puts took 2,004 ms, which is the length of the benchmark's pause.

### The tests changed since the tenth round

The observer changed by one comment, and the harness's checks not at all.

| Change | As strict? |
|---|---|
| The audit excuses waits for a core | Looser than it was, but it is P1's own rule, and the raw figure is still given. The observer and the harness time every call themselves, as before. |
| Chaos slows an aimed transfer by a token bucket (4ea4376) | Stricter. These machines have no `netem` either, so the old way slowed nothing on them, in the runs at d946a92 too. |
| The simulator has a queue of waiting rings (016d7f5) | Yes. With the old `src/` and the new simulator, seed 17063 still fails, with the same fingerprint. So does a new test on real processes. Both pass with the fix. |
| A feeder that was given up counts as lost, though it exits later (ff457bc) | The old check was wrong: in seeds 200832 and 201713 both feeders were paused or cut off until the close. Its first replacement took the ledger's word that a feeder was lost, and its second (84b648d) added up any cuts in the whole run: both were looser. Now yes, but for a margin: the simulator's own record must show that feeder paused, or cut off from the keeper that closed the run, for `lost_after_s` on end and until at most 2.5 s before the close. A feeder that is back sooner, yet wrongly left as lost, would be excused. In 23 seeds the fingerprints are the old check's, and only those two verdicts differ. A further reader found two more such margins: a cut counts though a relay might have carried the reports, and the keeper waits at least 4 s where `lost_after_s` is less. All three can excuse a needless range, and none a missing one. |
| `observer/test_levels` plants its leak in new pages | Yes: the same size and tolerance |
| `producer/test_unruly` interrupts a put in 330 places, not 260 | Yes. It still asserts that every place was tried. |
| Others follow new names and signatures | Yes. No limit, timing or seed is looser. |

The simulator's seed 201664 still failed then, and its check was left alone. It has [since been fixed](open-ranges.md#ranks-that-nobody-declared).
**Two promises are narrower in the documents than as first stated.** P1's bound now excepts thousands of puts in a step, and a sample that is a huge Python list.
And P3's refusal at the start does not cover step hooks.

## The twelfth round, at commit 432a5b3

After the last fix, by a twelfth person who read neither `src/` nor the clients' code. The seeds were new, no rule was changed, and no seed was run twice.
The soaks and chaos shared one machine of 32 cores. **Two chaos seeds of twelve failed P1's bound, around a stall of that whole machine.** No other check failed,
no sample was unaccounted for, and both soaks were flat.

| | Chaos, 12002 to 12013 | Fourteen machines | Soak 12000 | Soak 12001 |
|---|---|---|---|---|
| Faults | 339 | 15 | 45 | 45 |
| Samples | 6,619,820 | 1,828,530 | 3,827,470 | 3,827,425 |
| Versions | 23,123 | 4,120 | 28,845 | 29,115 |
| Failed checks; missed targets | **4 blocks, in 2 seeds**; 0 | 0; none set | 0; 0 | 0; 0 |
| Longest block, ms | **609**; 111 in the other ten (4,002 raw) | 10 (14 raw) | 466 (9,003 raw) | 341 |
| Longest recovery, s | 4.3 | 8.4 | 1.5 | 0.7 |
| Least healed goodput | 0.91 | | 0.94 | 0.97 |
| Least MiB left below the limit: etcd; keeper; rank | | | 6.9; 7.2; 6.1 | 6.3; 5.9; 5.5 |
| Feeder; stager; trainer | | | 7.2; 6.8; 20.9 | 7.0; 8.4; 21.4 |

No etcd member passed 67 MiB, though one touched it. One double fault of chaos did not land.

The fourteen machines had a new schedule: six partitions or one-way cuts, a simulation machine that lost power twice while cut off, lossy links, pauses, four losses of power
everywhere, and a destroyed stager and keeper. After power was lost everywhere the next version took 4.4 to 4.7 s from the order to start. With the active keeper destroyed too it took 8.4 s, and every
remaining trainer was back after 12.0 s. With three stagers unable to send to the other five, versions stopped for **5.3 s**, against 3.6 s at worst in the last round.
No sample was on any disk.

### Seeds 12008 and 12009 failed

In seed 12008 three ranks were blocked for 515, 520 and 546 ms in one step, and in seed 12009 one for 609 ms. The steps were small. The stopwatch excused about 1 ms of each.

Those two runs and both soaks were under way when the virtual machine was stopped for over a minute. No trainer of any of the four took a step for 79 s or more by the wall clock,
and the kernel then logged a "virtual machine fork". The monotonic clock left most of that out, so the recoveries above do too. The soaks' longest blocks, 466 and 341 ms, and those
of seed 12008 are at the steps that were put as it stopped. Seed 12009's is in a cut that spanned the stop, and cannot be timed more closely. In all four runs, each of the four ranks had one step of over 180 ms.
Apart from those steps, no block in the fourteen runs passed 152 ms.

So the ranks were probably frozen by the host, which P1 excuses, in a way that the stopwatch cannot see. That was not proved: the list trials below were also taking much memory just then.
The seeds count as failed, and were not run again.

A second look at the records found the same shape in all sixteen ranks: steps of 1 or 2 ms, the one long step, and then in most a tail of tens of milliseconds that fades. That fits a restored machine
whose host fetches each page at its first touch. The guest counts such time as the thread's own work, which the stopwatch never excuses. Neither the system nor the check was changed.

### A feeder that never reached a keeper

A declared rank, in Python or C, is killed or finishes. It starts again on a node whose feeder listens but has no network, or whose keepers are paused, and dies there.

| Then | Trials | Trials with puts in no range | The same, read without `logs/` |
|---|---|---|---|
| The feeder dies with it, and the run closes | 15 | 0 | 15 |
| The same, but everything crashes; 4 were then resumed and closed | 9 | 0 | 0 |
| The feeder is ended by SIGTERM, or an idle successor is, before or after the close | 8 | 0 | 8 |

In all, 257 puts were missing from the ledger, and each was in a range. The last column shows that the trace gave the range in closed runs, and that a reader who lacks it still gets none.
The crashes say little about the trace. The bystander got a [needless range](#needless-ranges) in all 32, as documented. Six runs with no fault, each with an idle feeder, had no range.

### Long lists

Of 178 puts whose sample was a list of 0.5 to 30 million numbers, in 16 forms, the longest took 408 ms. Of their 224 samples 186 were used, with exact bytes, dtype and shape,
and 38 were dropped as `deadline`, in receipt and ledger alike. Another 25 steps had many fields, up to 1,500 kinds, or up to 20 million short samples. The longest took 474 ms;
only their times and totals were checked. A flat list, such as `[1.0, 2.0, 3.0]`, raises `ValueError`, although api.md said that lists of numbers work. It now says that a sample may be one.

## The thirteenth round: the streamed round, at commit b8ffa76

By somebody who had written none of the changes since 283ceb9, but who did read `src/`. The machine was shared and overloaded: 60 to 140 runnable
processes on the 18 cores that these runs had. No soak was run, and nothing on separate machines. To repeat it:

```
python -m tests.simulator --seeds 3000000:3002000 --jobs 28
python -m benchmarks chaos --layered --seed N
pytest -rx tests/simulator/test_lockout.py tests/simulator/test_misses.py tests/observer/test_layered.py
```

### The simulator, with a miss in most rounds

In seeds 0 to 47 only 5% of rounds had a miss, and no loop fetched ahead. From seed 3,000,000 a run has at least five trainers, often several to a node. Each put's samples
have a cost of their own, some gradients take three times as long or start late, and half the trainers have a limit in bytes. Some loops hold up to four batches,
step them out of order, and fetch between the backward pass and the step. Half or more of the faults wait for a phase of the round, and then pause or crash the
process that is in it, the leader, a stager, a trainer or a node. A round *has a miss* if some gradient that was computed on its base version was not applied.

1,928 seeds of the first 2,000 were run at b8ffa76, before time ran out. They had 30,366 faults and 104,642 rounds, of which 60% had a miss.
209,719 gradients were computed with other batches outstanding, and 11,900 were overtaken by an update.
Failed: 3000080, 3001820. Seed 3000080 is explained below, and all 100 calm seeds of the range passed after its cure.
**In 3001820** a slow trainer's score for the last version came after the close, and the run was then resumed. The guarantees allow that loss, but the check of held-out
scores excuses only the last close's version. The check was left as it is, so it can raise this false alarm in a calm run that is resumed.

| Strikes while | forming | streaming | collecting | cutting off | summing | deciding | spreading | fetching |
|---|---|---|---|---|---|---|---|---|
| Pauses | 759 | 776 | 674 | 454 | 698 | 627 | 474 | 241 |
| Crashes | 728 | 757 | 709 | 390 | 641 | 642 | 493 | 253 |

### What the simulator found

`test_lockout.py` pauses one trainer, or its node, for 0.4 to 4.3 rounds from five points of a round, with an exchange shorter than the compute and one that is longer.
No trainer may miss more than twice in a row, and each must be in a version within 3 rounds of catching up. **At first the long exchange gave 21 violations in 80 pauses, with streaks of 5.**

| Finding | What came of it |
|---|---|
| A trainer that was told of a miss began again at once, on a version that its stager knew to be outdated but had no update for yet. Each such gradient made it late for the next. | Mended: the verdict names the newest version. |
| So did one that was sent a `StartBy` for a later version than it held | Mended: it waits for that version. |
| A node whose offer was held up on its way to the leader was left out three times running | Mended: after two misses it is awaited as long as any round waits, if it began in time. |
| **With 20 ms links, a node that was paused can be in no version until 4 or 5 rounds after it caught up:** in 3 pauses of 160. The round that is under way as it wakes has left it out, so it must fetch that update, and in the trace it began nothing for two more rounds. | Mended: see [bugs.md](bugs.md#the-simulator). The test excuses nothing now. |
| **If every loop fetches ahead, the run does not drain** (3 of the first 32 seeds). Such a loop ends before its last verdicts, so a gradient that misses gives its samples back to nobody. They are reported as `run_ended` once a stop's patience is over. | Such a loop is now given [fillers](frameworks.md#the-last-samples-of-a-loop-that-fetches-ahead) until its verdicts are in. |

Two calm seeds failed because the new scenarios were wrong, and the scenarios were changed; no check was. In 3000380 the load was not light: the least size of a put already exceeded
what the trainers could take. The first cure, longer steps, left 3000080 with four held-out steps and too few samples for a version in 12 s. Calm runs now get larger batches instead, and no limit in bytes.

### Chaos with a layered model

`--layered` has 8 MB in six layers, so slices average 550 KB or more and are summed on threads. Six trainers are on four nodes. They step with a hook, with the mean in place, or ahead;
and they make a gradient plainly, in two or three passes, or with wrong values that they correct after `backward`. A third of the faults are aimed between two layers of a backward pass.
`tests/observer/test_layered.py` plants a stale gradient and a wrongly stepped shadow, and both are found. The first three seeds ran together, on d1034a1, at a load of 120 to 140.

| Seed | Wire | Faults | Versions | P1 to P5 | Longest block, ms (raw) | Longest recovery, s |
|---|---|---|---|---|---|---|
| 14001 | float32 | 28 | 474 | held | 19 (2,023) | **17.2** |
| 14003 | float32 | 14 | 259 | held, but **the run was given up as stuck** | 34 (289) | **21.0** |
| 14005 | bfloat16 | 28 | 481 | held | 23 (230) | 9.2 |
| 14007, on b8ffa76, at a load of 60 to 100 | float32 | 28 | 613 | held | 37 (219) | **12.8** |

- **14003** waited 90 s for six new trainers to contribute. They took 23 to 79 s to import PyTorch and build their models, and had a snapshot 8 to 13 s after that. Versions kept coming. The 21 s followed a kill of everything, as did 14007's 12.8.
- **14001 made no version while half the stagers could not send to the rest.** The leader's first guesses at whom to leave out mixed the two sides, and each guess took about 5 s, since its patience grows with the load. In 14007 the same cut cost 2.5 s.

### The tests changed since 283ceb9, read by somebody else

| Change | Finding |
|---|---|
| The soak's rule for etcd counts what Go holds (9068631) | As strict. The allowance is the same, resident memory is still a floor, and the planted leak was found again. If a member stops answering for its metrics, its last figure stands, and a leak shows only once resident memory passes that. No whole soak has run under it. |
| The replay and bit-flip tests switch off the binding to addresses (2b14d31) | As strict, and needed: the proxy would otherwise be refused before anything was tried. With constant nonces planted, the replay test fails for both kinds of link. Every bit is still flipped on a plain link; under TLS, every ninth byte of a payload. |
| etcd's doorman is gone (7fa716b, 65944cb) | **Weaker, as the system is.** Nothing now bounds the connections that strangers hold to etcd, so that assertion is gone, and the tests ask only for a warning and for swaps to go on beside 200. It is under [what is not promised](../docs/reference/guarantees.md#what-is-not-promised). |
| An open range for any rank (8836dcc) | Stricter for a rank that was never heard of, which lost its excuse. A run with undeclared ranks now always has that range, even with no fault, so the tests accept it there; with declared ranks they refuse it. An open sample still needs a cause. |
| A stop in `test_verbs`, and a Slurm job with no samples now fails (7b09866) | As strict. Both follow from the new exits, and the Slurm test still asserts that the simulation finished, and started once. |
| `LOCAL_RANK` in the Slurm test (caa31be) | As strict, of another contract: each trainer now sees every GPU and must pick its own. One that does not gets GPU 0 and a warning. |
| The simulator's streamed gradients (fbc9082) | As strict: a superseded gradient in any update is a violation. A gradient's state is now taken at its first write, so a plant was added that skips only the check before the offer, and it is found. The model did not void a draft whose gradient was discarded, as the real one does; it now does. |
| `test_cuts` tries up to eight seeds for its moment | As strict where the cut hits, and it fails if none does. |

## The fourteenth round, at commit fe3d005

By somebody who had written none of the changes, and who read `src/`. It had three chaos runs, each made once, two at a time and at a raised priority.
No soak was run, and nothing on separate machines. To repeat it: `python -m benchmarks chaos --layered --seed N`.

| Seed | Load on 32 cores | Faults | Versions | Violations | Unaccounted | Longest block, ms (raw) | Longest recovery, s | Healed goodput |
|---|---|---|---|---|---|---|---|---|
| 14001 | 38 to 103 | 27; one double fault did not land | 597 | 0 | 0 | 30 (40) | 5.2 | 1.25 |
| 14003 | 38 to 103 | 29 | 641 | 0 | 0 | 45 (9,008) | 4.9 | 1.17 |
| 14010 | 28 to 41 | 28 | 625 | 0 | 0 | 16 (18) | 2.6 | 1.00 |

Nothing was stuck. These runs had far more of the machine than the thirteenth round's, so they do not show that its two failures at a load of 130 are mended.

### A trainer's mix is uneven as a run starts

The test of racks had failed on its bound of 0.35 to 0.65 for each trainer's mix of two ranks over the first 10 s. That was put down to chance, and the window was made 60 s.
**It is not chance.** The first 10 s broke the bound in 8 seeds of 21, by up to 0.06, and in 4 of 21 when the test was written. In the 12 seeds that were
followed further, no trainer was more than 0.07 from an even mix in any of the next three windows. Taking away the feeders' random starting credit did not cure it: in the first 2 s, some trainer then had 85 to 100% of its samples from one rank.
The first step or two reach only some stagers, probably those that joined first, and replay then repeats those samples. One seed that was tried without racks did the same.
The mix of all trainers together stays within 0.05 of even. A stager that joined a running run already waited up to 0.7 s for a mix of blocks, and now every stager does. Over 12 seeds that took the worst trainer's
bias from 0.127 to 0.105 on average, and the seeds over the bound from 4 to 2. Not filling batches with replays changed nothing. The test holds its two seeds to the old bound again. **The rest is open.**

### The tests changed since the thirteenth round, read by somebody else

| Change | Finding |
|---|---|
| The mix across racks is judged over 60 s | **Looser, and the old test was right:** see above. Every window of 10 s must now meet the old bound. |
| Every simulated loop polls while it saves | Right. The real loop polls in the same two waits, and neither loop does inside a step. `trainer/test_waiting_loop.py` now holds the real one to that, and fails if the poll is taken out. |
| Overloaded calm seeds have `stock = "memory"` | Right: of 300 calm seeds, the 4 that drop samples by default have 1.9 to 4.5 times the intake. The rule forgot the held-out share, and so also excused 3 seeds that are not overloaded. They have the default again, and pass. |
| Calm seeds with misses have larger batches | Right, with room to spare: 30 of them also pass with batches half as large. No calm seed has a limit in bytes. |
| The lock-out's expected failure | **Too wide:** it excused a return after up to 10 rounds. It then excused only 4 or 5, and has gone since the fault was [mended](bugs.md#the-simulator). |
| The slow commit and the trickling donor, on streamed checkpoints | As strict. They fail if the rest after a commit, or the deadline for a transfer, is taken out. |
| The version in pieces tries eight seeds | As strict: it asserts the same on the first cut that hits, and fails if none does. |
| The plants for a wrong number, other bits, an unstored commit and a bundle added twice | They follow the code that moved, and are found by the same words. The last now strikes the final sum too. |
| The archive may grow, and the compactor is not taken for etcd | Right, since the archive is the ledger's history. But nothing bounds the compactor's memory. And the ledger's benchmark now leaves the compactor out of its headroom, which at the full size [would be 0.9](compaction.md#what-is-left). |
| The held-out test has `stock = "memory"` | Right, with the same tolerance: shedding is documented to drop held-out steps too. The observer checks their share under overload. |
| The Slurm test's drain, and another user's files | The old premise of 25,000 samples in flight cannot arise with a stock of a few steps. The test still needs `run_ended` drops, and now bounds the drain's steps too. The other test is stricter. Both passed. |

## The fifteenth round: the check as one command

By somebody who had written none of the system, and who read parts of `src/`. `python -m benchmarks check` runs the simulator, chaos, a soak, the mutants and the hostile tests.
The observer gained [checks of boxes, windows, loaders, frameworks, habits and compaction](promises.md#boxes-windows-loaders-and-compaction).

**One simulated seed broke P1, and that is not fixed. No run on real processes lost a sample, gave a wrong one or stopped training.**
The check has not been run at its full scale, so its 45 minutes are a limit that it enforces, and not a measurement. Nothing in this round ran on separate machines.
The machine was shared throughout, at a load of about 15 to 50 on 32 cores, and the runs on real processes had a raised priority.

### Every part at 0.3 of its scale, at commit 2a7bfb3

`python -m benchmarks check --seed 122286 --scale 0.3 --cores 15`, on 12 cores, took 19.8 minutes. **It failed,** with 1 violation in 23,849 faults. No part was incomplete.

| Part | Seeds | Faults | Samples used | Verdict |
|---|---|---|---|---|
| Simulator, plain | 122286:122586 | 4,200 | 191,378 | held |
| held out | 1122286:1122586 | 4,773 | 167,157 | held |
| meshes | 2122286:2122586 | 4,988 | 161,190 | held |
| windows | 2622286:2622586 | 4,811 | 171,020 | held |
| misses | 3122286:3122586 | 4,942 | 205,435 | **[3122400 failed](#seed-3122400-failed)** |
| Mutants | | | | All 89 were killed |
| Hostile tests | | | | 49 passed, and none was skipped |
| Tests of the plugin, the bridge, the frameworks and ensembles | | | | 48 passed, and none was skipped |
| Chaos and the soak | Below | 135 | | held |

"Paths" are the options of `chaos`: the size, the wire's dtype, `--ways` (meshes, the C library and a held-out share) and `--also`. No sample was unaccounted for in any run of this round.

| Seed | Commit | Paths | Faults | Offered | Used | Violations | Longest block, ms (raw) | Longest recovery, s | Healed goodput |
|---|---|---|---|---|---|---|---|---|---|
| 122286, a soak of 9 minutes | 2a7bfb3 | small, all three ways, boxes, loaders, habits, compaction | 13 | 1,134,050 | 160,291 | 0 | 13 (67) | 0.5 | **0.72** |
| 122287 | 2a7bfb3 | small, all three ways, boxes, loaders, habits, compaction | 9 | 376,887 | 38,003 | 0 | 30 (93) | 3.6 | **0.77** |
| 122288 | 2a7bfb3 | steps, bfloat16, all three ways, boxes, loaders, habits, compaction, tls | 10 | 386,257 | 32,089 | 0 | 42 (146) | 4.4 | 1.00 |
| 122289 | 2a7bfb3 | model | 8 | 282,880 | 17,017 | 0 | 18 (53) | 3.4 | 2.27 |
| 122290 | 2a7bfb3 | both, all three ways, boxes, compaction | 9 | 374,517 | 23,830 | 0 | 47 (192) | 4.8 | 0.97 |
| 122291 | 2a7bfb3 | model, bfloat16, held-out, loaders, habits, tls | 9 | 348,801 | 24,910 | 0 | 16 (45) | 3.2 | 1.17 |
| 122292 | 2a7bfb3 | small, all three ways, lightning, boxes, habits | 8 | 375,431 | 26,330 | 0 | 16 (58) | 4.1 | 1.10 |
| 122293 | 2a7bfb3 | small, held-out, accelerate, habits | 8 | 355,271 | 31,975 | 0 | 7 (39) | 4.3 | 1.04 |
| 122294 | 2a7bfb3 | layered, small, all three ways, boxes, loaders, habits, compaction | 10 | 133,914 | 14,025 | 0 | 8 (50) | 2.3 | 1.22 |
| 122295 | 2a7bfb3 | layered, steps, bfloat16, all three ways, boxes, loaders, habits, compaction, tls | 9 | 102,311 | 16,048 | 0 | 11 (18) | 2.5 | 1.01 |
| 122296 | 2a7bfb3 | layered, model | 8 | 86,213 | 11,366 | 0 | 16 (16) | 2.6 | 0.93 |
| 122297 | 2a7bfb3 | layered, both, all three ways, boxes, compaction | 9 | 99,556 | 16,722 | 0 | 13 (64) | 2.8 | 0.98 |
| 122298 | 2a7bfb3 | layered, model, bfloat16, held-out, loaders, habits, tls | 8 | 92,325 | 11,801 | 0 | 4 (25) | 2.5 | 0.97 |
| 122299 | 2a7bfb3 | layered, small, all three ways, lightning, boxes, habits | 8 | 128,480 | 12,610 | 0 | 8 (2,004) | 2.6 | 0.97 |
| 122300 | 2a7bfb3 | layered, small, held-out, accelerate, habits | 9 | 84,525 | 11,727 | 0 | 6 (31) | 2.3 | 0.97 |

Two runs missed the target of 0.8 for healed goodput. The whole test suite ran beside them. The machine's load does not plainly explain it: it was 77% busy before the faults in both, and 61% and 81% after them.
The soak's gauges were flat. One double fault of seed 122297 did not land.

### Three chaos runs at their full length, at commit 01b92cc

`python -m benchmarks check --seed 108623 --only chaos-small-0 chaos-small-5 chaos-layered-1`, all at once on 12 cores, passed in 6 minutes.

| Seed | Commit | Paths | Faults | Offered | Used | Violations | Longest block, ms (raw) | Longest recovery, s | Healed goodput |
|---|---|---|---|---|---|---|---|---|---|
| 108624 | 01b92cc | small, all three ways, boxes, loaders, habits, compaction | 33 | 808,150 | 73,506 | 0 | 13 (68) | 3.6 | 1.66 |
| 108629 | 01b92cc | small, all three ways, lightning, boxes, habits | 29 | 672,506 | 51,647 | 0 | 13 (93) | **10.4** | 1.19 |
| 108632 | 01b92cc | layered, steps, bfloat16, all three ways, boxes, loaders, habits, compaction, tls | 34 | 265,244 | 33,075 | 0 | 18 (77) | 7.3 | 1.78 |

Seed 108629 missed the target of 10 s for recovery, after the fault "kill everything". The cause was not looked for.

### Seed 3122400 failed

A calm seed dropped 152 of its 743 samples, as `buffer_full` and `keep_rate`, though **a light load with no faults must drop nothing.** Each drop was reported.
In this series a third of the gradients take three times as long, at random. After the run was resumed, most batches were of 2 samples, the fewest allowed, for twelve versions, where 32 were asked for.
The leader then measured an intake of a fifth of what was offered, and declared an overload. The batches grew back by themselves.
The likely cause is that batches are cut by each trainer's measured speed, which rests on very few gradients just after a start. That is not proved.
The seed fails at 9f61f51 too. It is rare: 200 further calm seeds of the series (every twentieth from 3170000, at 01b92cc) passed. To repeat it: `python -m tests.simulator --seeds 3122400:3122401 --trace`.

### While the check was being built

A star marks a commit that was rebased after the run, so the run lacked some of its ancestors.

| Seed | Commit | Paths | Faults | Offered | Used | Violations | Longest block, ms (raw) | Longest recovery, s | Healed goodput |
|---|---|---|---|---|---|---|---|---|---|
| 17001 | 9f61f51 | small, all three ways | 28 | 481,067 | 57,455 | 0 | 14 (28) | 2.8 | 0.87 |
| 17002 | 9f61f51 | layered, steps, held-out | 28 | 188,888 | 29,671 | 0 | 32 (60) | 2.3 | 1.02 |
| 17003 | 2121dd0* | small, all three ways, boxes, loaders, habits, compaction | 34 | 667,018 | 68,252 | **2** | 13 (72) | 4.7 | 0.94 |
| 17004 | 5b451fb* | layered, small, all three ways, boxes, loaders, habits, compaction, tls | 33 | 348,936 | 36,066 | **3** | 35 (90) | 6.3 | 0.93 |
| 17005 | 7c8548d | small, bfloat16, all three ways, lightning, boxes, habits | 28 | 608,284 | 79,210 | **1** | 17 (24) | 3.0 | 1.24 |
| 17006 | 7c8548d | layered, both, all three ways, accelerate, habits, compaction | 34 | 256,000 | 50,040 | 0 | 26 (46) | 2.4 | 1.04 |
| 17009 | 25caf67* | layered, model, all three ways, boxes, loaders, habits, compaction | 34 | 301,878 | 39,427 | **1** | 12 (40) | 2.5 | 0.98 |
| 17010 | e03a4dd | both, bfloat16, all three ways, boxes, loaders, compaction, tls | 33 | 845,775 | 70,090 | 0 | 38 (142) | 2.9 | 1.42 |
| 17012 | e88fe4b* | small, meshes, lightning, habits | 9 | 335,760 | 43,542 | 0 | 13 (58) | 3.2 | 1.38 |
| 17015 | e88fe4b | layered, steps, bfloat16, all three ways, boxes, loaders, habits, compaction | 34 | 254,051 | 45,557 | 0 | 61 (62) | 4.8 | 0.98 |
| 17018 | 2f0c728 | layered, small, all three ways, lightning, boxes, habits, compaction | 34 | 320,447 | 44,648 | 0 | 23 (38) | 3.6 | 1.05 |
| 17019 | 2f0c728 | model, all three ways, boxes, loaders, habits, compaction, tls | 33 | 709,120 | 65,147 | 0 | 17 (45) | 4.2 | 1.14 |
| 133171, a soak of 15 minutes | 35132cb | small, all three ways, boxes, loaders, habits, compaction | 22 | 1,873,871 | 363,299 | 0 | 12 (4,006) | 0.4 | 0.82 |

The seven violations came from two of the new checks, which are explained next. In 17003 and 17004 only 3 of the 10 faults that were aimed at a compaction found one within 6 s, so the aim now waits longer.
Three trials with no fault but the closing crash (seed 17000) came first. One showed 91 false alarms, because the check of pairs also judged windows, which have their own.

| Other parts | Commit | Seeds | Faults | Verdict |
|---|---|---|---|---|
| Simulator, 50 seeds of each series; 81 mutants; 49 hostile tests; 48 tests of adapters | 5b451fb* | `--seed 283382` | 4,149 | held |
| Simulator, 350 seeds of each series | c6121ec | `--seed 458153` | 29,315 | held |

### Two new checks were changed after they fired

Both were changed by their author, and nobody else has read the changes yet.

- **A crash can lose the records of a step's earlier boxes, and keep those of its later ones** (17003, 17004 and 17005). A box that the keep rate shed whole is known only to its feeder, while a later one has reached a stager.
  `lots()` then counts the boxes that it knows, and `fates()` gives their true indices, which can exceed that count. The check had assumed that only later boxes can be missing.
  Every fate was true, and the missing boxes were in an open range. Now the ledger must have whole boxes, each index once, and may lack one only in an open range, if it was neither used nor marked staged.
  The same records pass that check. The docstring of `lots()` now says so, since a caller who indexes an array of `count` entries would fail.
- **A run that is resumed with another scheduler has the old one's state set aside until the next update** (17009). The observer hashed the new scheduler's count of steps into the restored version, which so differed from its commit.
  The weights and their moving average were the same. Runs with `habits` now compare that count at each update, and not at a load. The rate and the optimizer's moments are compared as before, and other runs are unchanged.
  The records of 17009 cannot be judged again, since they hold only hashes. Seeds 17012, 17015 and 17018 were resumed in the same way, and passed.
  That change hid a real fault, and has been undone: see [bug 322](bugs/bug-322-scheduler-count-after-a-new-rate.md).

## The sixteenth round: disks and clients, at commit ef7119d

By a tester who wrote none of the code, with [the check from outside](../check/README.md). Seeds 81001 and 81002 used the check as it was. The others used it as it grew, so a seed
may now draw other faults. Two runs shared four cores. Of 32 runs, 14 were clean. `plant.py` caught 35 of 35 planted violations in the record of seed 82041.

### Added to the checker

- `disks.py`: a late keeper; an old or empty disk with a laggard and a late keeper (102); most keepers on empty directories (103, 109); damaged `*.json` notes (107) and etcd files (101, 111);
  a cloned disk (116); unwritable folders (115); a checkpoint copied back slowly (108); an export beside a stale keeper (304); reading while the keepers are frozen (311).
- `clients.py`: the only replica validates, is in a long step or is frozen while others join (203, 206); validation at the end (204, 303); all leave together, in a handler, from a thread or after
  a stager's restart (202, 207, 208); closing in `backward` (302); slow saves (201); a wrong step (301); rewinds in an outage (308); a twin rank (309).
- `faults.py`: a keeper that cannot be called. Mixes with one and with five keepers. The judge now checks C12 and C13, and V11 strictly for trainers that were only busy.
- **Injected, but never yet seen to fail, so their power is unproved:** `damaged_etcd_disk` (101, 111), `unwritable` (115), `closed_in_backward` (302), `paused_and_newcomers`, `busy_end` (204, 303, C13),
  and `all_leave` "together" (202). Their bugs' own scripts are the better test.
- **Still not in it:** 104 to 106, the backup half of 109, 110, 112, 113, 117 to 120, 205, 209 to 214, 305, 306, 312 to 320: launchers, `move`, power cuts and live figures. Nor are four of the six new finds.

### Runs

| Seed | Options | Faults | Violations | Bug |
|---|---|---|---|---|
| 81001 | `--seconds 70` | pause_many, cut_node x3, kill_for_long, storm x2, pause x2, cut_stagers x2, leave_and_join, partition, own_doing x2, terminate x2, all_of_a_kind, kill_etcd x2, in_transfer x3, cut_some_paths, kill_two, close_and_resume, in closing: closing x2 | D2 | 307 |
| 81002 | `--seconds 70` | in_transfer x2, own_doing, no_trainers, cut_some_paths x2, read_live, pause x2, long_outage, in closing: closing | D2 | 307 |
| 82001 | `--seconds 70 --faults clients` | busy_and_newcomers x2, all_leave x3, busy at the end | C12 V11 | 203, 206, 207 (judged again after a mistake in the judge was fixed) |
| 82002 | `--seconds 70 --faults damaged_note,damaged_etcd_disk,unwritable,late_keeper` | damaged_note x4, unwritable x4, busy at the end, in closing: closing (disks: head.json: empty; head.json: digit; settled.json: digit; keepers.json: cut) | C7 F9 G1 G4 R2 R4 V6 | new: settled.json. G1, G4 and V6 were the judge's mistake with an unreadable ledger, since fixed |
| 82003 | `--seconds 70 --faults clients` | busy_and_newcomers x3, closed_in_backward x2, all_leave, through a close and a resume, in closing: closing | R4 V11 | 206; R4 is 208 |
| 82004 | `--seconds 70 --faults disks` | late_keeper, damaged_note (disks: settled.json: digit) | C7 F9 G1 G4 R1 R4 V6 | new: settled.json; G1, G4, V6 as in 82002 |
| 82005 | `--seconds 70 --faults disks` | read_while_paused, disk_and_late_keeper, export_from_stale_disk, in closing: closing (disks: empty; empty) | C7 F9 | 304, 311 |
| 82020 | `--seconds 50` | none | none |  |
| 82006 | `--seconds 70` | kill, partition, lossy, read_live, disk_and_late_keeper (disks: old) | C3 C7 F9 R1 R4 | 102. The run also lost its only checkpoint |
| 82007 | `--seconds 70` | no_trainers, cut_some_paths, damaged_etcd_disk, read_live, in_commit (disks: etcd: database) | none |  |
| 82021 | `--seconds 45 --faults wrong_step,twin_rank,rewinds_in_outage,busy_beside_others,paused_and_newcomers,closed_in_backward --mix '{"early_death": false, "sleeper": 0, "resume": false, "closing_fault": false, "stop": false, "busy_end": true, "members": 0, "interrupts": false, "stagers": 3, "trainers": [[0,"plain",16],[1,"plain",16],[2,"ahead",16]]}'` | closed_in_backward x2, rewinds_in_outage x2, paused_and_newcomers, busy_beside_others, busy at the end | none |  |
| 82025 | `--seconds 5 --faults slow_saves --mix '{"interrupts": false, "resume": false}'` | slow_saves, in closing: closing | none |  |
| 82022 | `--seconds 60 --faults damaged_etcd_disk --mix '{"early_death": false, "sleeper": 0, "resume": false, "closing_fault": false, "keepers": 3, "busy_end": false}'` | damaged_etcd_disk x4 (disks: etcd: torn; etcd: database; etcd: database; etcd: torn) | none |  |
| 82023 | `--seconds 45 --faults checkpoint_put_back,cloned_disk,cannot_be_called --mix '{"early_death": false, "sleeper": 0, "resume": false, "closing_fault": false, "keepers": 3, "busy_end": false}'` | cloned_disk x2 (disks: cloned; cloned) | R1 R2 | 116. After keeper 0 came back, the run stood for 60 s with all three keepers up |
| 82024 | `--seconds 10 --faults majority_away --mix '{"early_death": false, "sleeper": 0, "resume": false, "closing_fault": false, "keepers": 3, "busy_end": false}'` | majority_away | C1 C3 C6 C7 G13 G4 V1 V13 | 103 |
| 82011 | `--seconds 60 --faults kill,kill_two,pause,cut_node,everything,in_commit,in_restore,partition,all_of_a_kind --mix '{"early_death": false, "sleeper": 0, "keepers": 5, "busy_end": false}'` | kill_two, in_restore, cut_node, pause x2, in_commit, everything, in closing: closing | none |  |
| 82012 | `--seconds 60 --faults kill,kill_two,pause,cut_node,everything,in_commit,in_restore,cut_stagers,close_and_resume --mix '{"early_death": false, "sleeper": 0, "keepers": 1, "group_size": 1, "busy_end": false, "stagers": 3, "trainers": [[0,"plain",1],[1,"fetch",2],[2,"loader",3]], "light": true, "step_s": 2.0}'` | close_and_resume x2, in closing: closing, cut_node, kill_two, in_commit, everything, pause x2, in closing: last version | none |  |
| 82013 | `--seconds 60 --faults kill,kill_two,pause,cut_node,kill_for_long,pause_for_long,cut_some_paths,storm --mix '{"early_death": false, "sleeper": 0, "feeders": 19, "ranks": 19, "step_s": 1.0, "members": 0, "stagers": 2, "busy_end": false}'` | pause x3, cut_some_paths x2, cut_node x2, kill_for_long, kill_two, in closing: draining | none |  |
| 82014 | `--seconds 60 --faults kill,kill_two,pause,cut_node,kill_for_long,pause_for_long,cut_some_paths,storm,in_restore --mix '{"early_death": false, "sleeper": 0, "busy_end": false, "settings": {"run.lost_after_s": 1, "training.grace_ms": 0}}'` | cut_node x2, storm, kill_etcd x2, leave_and_join, terminate, lossy, in_commit, cut_stagers, kill_for_long x3, kill | none |  |
| 82026 | `--seconds 5 --faults slow_saves --mix '{"early_death": false, "sleeper": 0, "resume": false, "closing_fault": false, "busy_end": false, "members": 0, "interrupts": false, "stagers": 2, "trainers": [[0,"plain",16],[1,"plain",16]]}'` | slow_saves | C4 D6 | 201; D6: see below |
| 82015 | `--seconds 60 --faults kill,kill_two,pause,cut_node,kill_for_long,pause_for_long,everything,all_of_a_kind,in_restore --mix '{"early_death": false, "sleeper": 0, "busy_end": false, "settings": {"run.lost_after_s": 30}}'` | cut_node x2, kill x2, pause_for_long | none |  |
| 82027 | `--seconds 5 --faults rewinds_in_outage --mix '{"early_death": false, "sleeper": 0, "resume": false, "closing_fault": false, "busy_end": false, "members": 0, "interrupts": false}'` | rewinds_in_outage | D2 L6 R8 | 308; R8: see below |
| 82028 | `--seconds 40 --faults wrong_step,twin_rank,closed_in_backward --mix '{"early_death": false, "sleeper": 0, "resume": false, "closing_fault": false, "busy_end": false, "members": 0, "interrupts": false, "stagers": 1, "trainers": [[0,"plain",16],[0,"plain",16],[0,"plain",16]]}'` | twin_rank x4, wrong_step x3, closed_in_backward x2 | V1 V7 | 301 |
| 82010 | `--seconds 60` | none | none |  |
| 82041 | `--seconds 30 --faults in_restore,kill --mix '{"held_out": true, "resume": false, "busy_end": false, "closing_fault": false, "members": 0}'` | in_restore x4, kill | none |  |
| 82031 | `--seconds 80` | everything_and_disk, in_transfer x2, cloned_disk, twin_rank, kill_etcd, everything, pause, paused_and_newcomers, busy at the end, in closing: last version (disks: old; cloned) | C11 D2 | C11: 114 or 116; D2: 309 |
| 82032 | `--seconds 80` | pause_many x4, leave_and_join, in_transfer, partition, own_doing x3, in_compaction, kill_two, wrong_step, storm, cut_stagers, pause x2, kill_etcd, cut_some_paths, cut_node, kill, in_commit | none |  |
| 82033 | `--seconds 80 --faults clients` | busy_and_newcomers x2, closed_in_backward, paused_and_newcomers, busy_beside_others, all_leave | C12 D2 V11 | 206, 207, 307 |
| 82034 | `--seconds 80` | terminate, cut_node, disk_and_late_keeper (disks: old) | C3 C7 F9 R1 R4 | 102, as in 82006 |
| 82035 | `--seconds 80` | cannot_be_called, all_leave, cut_node, rewinds_in_outage, no_trainers, close_and_resume, lossy, cut_stagers, damaged_note, in closing: draining (disks: old; head.json: empty) | none |  |
| 82036 | `--seconds 60 --faults checkpoint_put_back,cannot_be_called,unwritable` | unwritable x2, cannot_be_called x2 | R2 | new: the leader that cannot be called |
| 82037 | `--seconds 80` | in_compaction, checkpoint_put_back | C7 C9 L1 R4 | 108 |

Two violations are of no listed bug. The check was not loosened for either.
- **D6, 82026.** The target's step took 459 ms on starved cores, so `target_dropped` was most likely true. The judge sees a missed deadline only in a receipt, and this one said `keep_rate`. Compare 321.
- **R8, 82027.** After an outage of the keepers, with `ring_mb = 0.1` and large rows, the keep rate stayed near 0.1% for the last 10 s while the trainers had almost no fresh samples. A lead: see below.

### Leads, not shown

- With five keepers a commit and a segment are on only two (`Peers.copies`). If just those two die, a majority is up and cannot restore.
- A damaged `keepers.json` makes that keeper refuse to start for good (`check_not_moved`).
- The keep rate recovers by only 1.25 times in 2 s (`DRY_GROWTH`), and its demand counts bytes that never fit the ring: seed 82027.
- A trainer that joins while the run closes, or whose stager is cut off then while it waits for a batch, is dismissed with no error and a blank or old model (`RunClosed`). The fix for 303 should cover it.
- `train_on_versions` counts versions that a restore undid.

## The seventeenth round: after the fixes

By a tester who wrote none of the fixes, from commit 7470901 on, while the last of them were merged. Two runs shared four cores, often with tests beside them.
Of 24 runs, 21 were clean at once, and in the others the judge was out of date. None showed a bug.
`plant.py` caught 35 of 35 planted violations in the record of seed 90007.

### Changed in the checker

- Two excuses are gone: for the audit of a frozen rank (321), and for a feeder that exits after a resume (310).
- `disk_gone_for_good` loses a keeper in an outage, and does what the documents say: `status` must name the wait, `headrace go-on` must end it, and an empty keeper joins later.
  No older fault needed `go-on`, since each brings all keepers back. The new fault changes what a seed draws.
- Since [bug 405](bugs/bug-405-held-out-pairs.md) was fixed, plain pairs beside a held-out step are dropped as `held_out_overlap`. The judge allowed that only for windows, so D6 fired in 90011, 90017 and 90018.
  It now holds pairs to H3 as it does windows, and refuses that reason for any pair or window whose steps are all known to be on one side. The same three records, judged again, pass.
  The tester made this change, and nobody else has read it.

### Runs

| Seed | Options | Faults | Violations |
|---|---|---|---|
| 90001 |  | all_leave, partition, everything_and_disk, cut_node, no_trainers, pause_for_long, storm, in_commit, kill_two, kill_etcd, cut_some_paths, own_doing x2, all_of_a_kind, lossy, in closing: closing (disks: empty) | none |
| 90002 | `--faults disks` | damaged_etcd_disk, disk_and_late_keeper, damaged_note, unwritable, checkpoint_put_back (disks: etcd: log; old; head.json: empty) | none |
| 90003 | `--faults clients` | all_leave x2, wrong_step, busy_beside_others, in closing: draining x2 | none |
| 90004 |  | pause_many, cut_some_paths x2, terminate, in_commit, in_transfer, cut_stagers, busy_beside_others, in_compaction, damaged_note, unwritable (disks: settled.json: gone) | none |
| 90005 | `--faults disks` | damaged_etcd_disk, export_from_stale_disk, disk_and_late_keeper, damaged_note, late_keeper, in closing: last version (disks: etcd: database; old; mark.json: empty) | none |
| 90006 | `--faults clients` | paused_and_newcomers, busy_and_newcomers x3, all_leave x2, twin_rank, closed_in_backward, through a close and a resume, in closing: draining | none |
| 90007 | `--mix '{"resume": true, "sleeper": 1}'` | in_transfer, own_doing, partition, kill_for_long, leave_and_join, kill_two, disk_and_late_keeper, through a close and a resume, busy at the end (disks: old; old) | none |
| 90008 |  | in_compaction x3, cut_node x2, wrong_step, pause_many, storm, cut_stagers, lossy, own_doing, kill_etcd, kill, terminate, through a close and a resume, in closing: closing | none |
| 90009 | `--faults disks` | cloned_disk, damaged_note, checkpoint_put_back, unwritable, disk_and_late_keeper, in closing: closing (disks: cloned; identity.json: gone; empty) | none |
| 90011 | `--faults clients` | wrong_step, busy_and_newcomers, all_leave x2, paused_and_newcomers, in closing: closing (disks: empty) | D6: see below |
| 90012 |  | damaged_etcd_disk x2, busy_and_newcomers, slow_saves, pause, kill, damaged_note, busy at the end, in closing: last version (disks: etcd: database; etcd: torn; settled.json: cut) | none |
| 90013 | `--faults disks` | checkpoint_put_back, damaged_note x2, unwritable x2, in closing: closing (disks: head.json: empty; identity.json: empty) | none |
| 90014 |  | closed_in_backward, cut_stagers, long_outage, in closing: closing | none |
| 90015 | `--faults clients` | slow_saves, all_leave, closed_in_backward, busy_and_newcomers, paused_and_newcomers, in closing: draining, in closing: closing | none |
| 90016 |  | pause_many x2, storm, own_doing x3, in_transfer x3, in_commit, disk_gone_for_good, in closing: draining (disks: gone for good) | none |
| 90017 | `--faults disks` | damaged_note x2, unwritable, checkpoint_put_back, late_keeper, in closing: last version (disks: identity.json: digit; head.json: gone) | D6: see below |
| 90018 |  | cut_stagers x2, kill_etcd, damaged_note x2, own_doing, everything_and_disk, all_leave, kill_two, terminate, cut_some_paths x2, in_compaction, disk_and_late_keeper (disks: head.json: gone; old; head.json: digit; old) | D6: see below |
| 90019 | `--seconds 70` | no_trainers, checkpoint_put_back, kill, all_leave, close_and_resume, busy at the end x3, in closing: closing x2, in closing: draining | none |
| 90020 |  | none | none |
| 90021 | `--seconds 70` | own_doing, disk_gone_for_good, cut_some_paths, no_trainers x2, unwritable, busy_beside_others (disks: gone for good) | none |
| 90022 | `--seconds 50` | damaged_etcd_disk, in_transfer, kill_etcd, wrong_step, rewinds_in_outage, checkpoint_put_back, busy at the end x2, in closing: draining (disks: etcd: database; old) | none |
| 90023 | `--seconds 50 --faults disks` | damaged_note x3, read_while_paused, in closing: draining (disks: head.json: empty; settled.json: digit; identity.json: empty) | none |
| 90026 | `--seconds 50 --faults disk_gone_for_good --mix '{"keepers": 3}'` | disk_gone_for_good x2, busy at the end, in closing: last version (disks: gone for good; gone for good) | none |
| 90027 | `--seconds 60 --mix '{"held_out": true, "targets": null}'` | pause, damaged_note, through a close and a resume, in closing: closing (disks: head.json: gone; empty) | none |

### Found by reading the fixes, and mended

Each is in its bug's entry: `committed` and the parts of a live ledger's checkpoint (306), a reader with no name server (311), a rank beyond those declared (320),
the trap in Python (701), and a C rank that changes directory (K16). The check reaches none of them.

### Left

- A keeper's closed copy is read with exit 0 and a caveat, though the run may have been resumed without it (304). In Python the caveat is only in `Ledger.caveats`.
- The live count of lost samples can be off by samples that the ledger calls `open`, either way (319).

### Again, after the second testers' mends

Seeds 92001 to 92006 with their drawn faults, and the calm 92020, ran on 068df4c beside other load. None had a violation, and each put 224 to 247 of the promises to the test.

## At 05172f6

Somebody who wrote none of the code ran `tests/outside/run.py` on four cores, mostly beside other tests, once for each seed. *Own clocks* gives each node a time namespace, and so another uptime.

| Seed | Options | Faults | Violations |
|---|---|---|---|
| 7201 | default | everything_and_disk, own_doing, all_of_a_kind, in_compaction, damaged_etcd_disk, pause, disk_gone_for_good, in closing: closing (disks: old; etcd: torn; gone for good) | none |
| 7202 | --faults disks | damaged_note, disk_gone_for_good, damaged_etcd_disk, late_keeper, in closing: draining (disks: head.json: digit; gone for good; etcd: log) | none |
| 7203 | --faults clients | all_leave, busy_and_newcomers x3, wrong_step x2, rewinds_in_outage x2, busy_beside_others, busy at the end, in closing: closing | none |
| 7204 | default, own clocks | wrong_step, kill, pause_many x3, disk_damage, through a close and a resume, kill_two, in closing: draining | none |
| 7205 | --faults disks | unwritable, checkpoint_put_back, export_from_stale_disk, damaged_etcd_disk x2 (disks: etcd: log; etcd: torn) | none |
| 7206 | --faults clients, own clocks | wrong_step x2, paused_and_newcomers, busy_and_newcomers, closed_in_backward, busy_beside_others, all_leave x3, in closing: last version | none |
| 7207 | default | all_of_a_kind x2, busy_and_newcomers x2, storm, in_commit, in_transfer x2, kill, terminate, kill_etcd, pause, disk, no_trainers, late_keeper, damaged_etcd_disk, busy at the end, in closing: draining (disks: empty; etcd: log) | none |
| 7208 | --faults disks, own clocks | damaged_note, disk_and_late_keeper, in closing: closing, unwritable (disks: head.json: empty; old) | none |
| 7209 | --faults clients | busy_beside_others x2, all_leave x3, wrong_step (disks: old) | none |
| 7210 | default, own clocks | none | none |
| 7211 | --faults disks | unwritable, majority_away, late_keeper, damaged_note, in closing: closing (disks: empty; head.json: empty) | none |
| 7212 | --faults clients, own clocks | closed_in_backward x2, busy_and_newcomers x2, busy_beside_others, twin_rank, all_leave, in closing: last version | none |
| 7213 | default | in_compaction, feeder_away, storm, terminate x2, lossy, kill_etcd, pause, in_transfer, all_of_a_kind x2, cut_stagers, pause_for_long, close_and_resume | none |
| 7214 | --faults disks, own clocks | disk_gone_for_good x2, read_while_paused, in closing: closing (disks: gone for good; gone for good) | none |
| 7251 | 20 feeders and 20 ranks (the relay tree), 2 stagers, light | disk, kill, partition, cut_stagers, leave_and_join, kill_two, pause, everything, busy at the end x2, in closing: closing (disks: empty) | none |
| 7261 | 50 s, no compaction, narrowed deck | kill_two, close_and_resume x2, through a close and a resume x3, in closing: last version (disks: old; empty) | none |
| 7262 | 50 s, no compaction, narrowed deck | in_restore x4, own_doing x2, rewinds_in_outage x3, partition x2, in closing: last version | none |
| 7271 | default | own_doing, cut_stagers, busy_and_newcomers, kill x2, cut_node, everything_and_disk, late_keeper, no_trainers, in_restore, in_compaction, pause_many (disks: old) | none |
| 7272 | default | slow_saves, all_of_a_kind, partition x2, damaged_note, all_leave, damaged_etcd_disk, cut_node, kill_two, storm, pause_many x2, kill, pause, in_transfer x2, kill_etcd, in closing: closing (disks: head.json: cut; etcd: torn) | none |
| 7273 | default | partition, in_compaction, kill_for_long, own_doing, busy_beside_others, busy_and_newcomers, late_keeper, in closing: last version | none |

These runs put 97 of the list's 196 promises to the test. They reach none of those on the launchers, Slurm, the plugin, the bridge or the frameworks.

That tester and two others then read the code and wrote cases of their own, on real processes. They found 33 bugs that were not known: 218 to 224, 331 to 341, 418 to 424, 522 to 525, 752 to 754, and 830. Each has its entry.
The check had missed those in the core because it never moves a rank to another node or edits `run.toml`, ends its ranks before it strikes in a closing, reads from a node that reaches the keepers, and lasts only minutes.

## A fault that did not end

`--seed 3 --faults clients` failed G9, also at 05172f6. The fault `slow_saves` slowed loads too, and was ended by an order that a trainer reads only after a step. One that had fallen behind took none,
so it was judged with its fault still at work. The fault now ends for all at once. What it showed meanwhile is a bug all the same: a trainer whose load outlasts the log of updates loads again and again.

With that mended, the same seed failed V11 once. That is [bug 226](bugs/bug-226-late-majority-loses-its-training.md), which is open. Seeds 7 and 7303 failed L6, which was a rest of [308](bugs/bug-308-rewinds-in-an-outage.md), and is fixed.

## After those fixes, at commit 8ef6129

Seeds 7601 to 7611 and 7620 ran beside the test suite: 7602 and 7608 with `--faults disks`, and 7603, 7606 and 7611 with `--faults clients`. They made 4,844 versions, and put 98 promises to the test, with no violation.

## A third round, at commit 4d15351

A new tester ran 24 seeds, with every role a process of its own, and added faults: resets of connections, lost large packets, killed doormen and compactors, a cleared `/tmp` and a full shared file system.
They made 7,897 versions, and put 96 promises to the test. Several had a mix of their own, so the seed alone does not repeat them.

| Seed | Faults | Violations |
|---|---|---|
| 3001 | leave_and_join, disk_and_late_keeper (disks: old) | none |
| 3002 | unwritable, damaged_note, disk_gone_for_good, through a close and a resume, disk_and_late_keeper (disks: head.json: digit; gone for good; old) | none |
| 3003 | wrong_step, busy_and_newcomers, all_leave, busy at the end x2, in closing: last version | none |
| 3004 | terminate, damaged_etcd_disk, busy_and_newcomers, feeder_away, in closing: draining (disks: etcd: torn) | none |
| 3005 | disk_and_late_keeper, busy at the end x2, in closing: last version, late_keeper, in closing: closing (disks: empty; old) | none |
| 3006 | paused_and_newcomers x2, all_leave x3, busy_and_newcomers, busy_beside_others, closed_in_backward, busy at the end | none |
| 3007 | kill_etcd x2, busy_and_newcomers, cut_node, disk_and_late_keeper, through a close and a resume, majority_away, in closing: draining (disks: old; old) | none |
| 3008 | checkpoint_put_back x2, slow_saves x2, majority_away, twin_rank x3, feeder_away x3, busy at the end, in closing: closing | none |
| 3011 | resets x2, flap, kill_compactor, kill_doormen, rolling_trainers, busy at the end x2, stutter, in closing: last version (disks: old) | none |
| 3012 | in_restore x2, pause_for_long x3, in_commit x2, no_trainers, in closing: closing | none |
| 3013 | resets x3, flap, big_packets_vanish, in closing: closing x2 | none |
| 3014 | shared_disk_full x6, busy at the end, in closing: closing | none |
| 3015 | clear_tmp x4, rolling_restart x5, kill_doormen, in closing: closing | none |
| 3016 | partition x4, freeze_helper, cannot_be_called x3, rewinds_in_outage | none |
| 3020 | none | none |
| 3021 | big_packets_vanish x2, resets x5 | none |
| 3022 | clear_tmp, resets, rolling_trainers x2, kill_compactor, stutter x2 | none |
| 3024 | close_and_resume, in closing: closing, through a close and a resume | none |
| 3025 | kill_two, kill x3, closed_in_backward, pause_for_long x3, leave_and_join x3 | G9 |
| 3026 | own_doing x2, cut_node x2, pause_for_long, busy_and_newcomers x2, busy_beside_others, busy at the end, in closing: closing | R2 |
| 3027 | close_and_resume x2, busy at the end x2, in closing: closing, through a close and a resume x2, in closing: draining (disks: old; old) | none |
| 3028 | shared_fs_full x5, in closing: last version | none |
| 3030 | none | none |
| 3031 | paused_and_newcomers x7 | V11 |

Seed 3031 had two nodes of one name: that is [bug 231](bugs/bug-231-namesake-ends-the-wait.md). In seed 3026 the only current replica was paused for 16 s, and the run waited for it and lost nothing: R2 gives way to V11 there.
In seed 3025 three trainers took over 15 s to exit on full cores, so the check did not start them again. That the cores were the cause was not confirmed.

That tester and two others wrote cases of their own, and found 27 bugs that were not known: 227 to 231, 343 to 350, 427 to 431, 530 to 534, 758 to 760, and 833.

## After the third round's fixes, at commit 475c362d

Seeds 8000 to 8009 ran once each, one at a time. They made 4,494 versions, and put 95 promises to the test.

| Seed | Deck | Faults | Violations |
|---|---|---|---|
| 8000 | default | none | none |
| 8001 | disks | late_keeper, damaged_note x2, through a close and a resume, unwritable, in closing: last version (disks: head.json: empty; head.json: cut) | none |
| 8002 | clients | slow_saves x2, busy_and_newcomers, closed_in_backward, busy_beside_others x2, all_leave, rewinds_in_outage, in closing: draining | none |
| 8003 | default | late_keeper, kill x2, all_of_a_kind, twin_rank, disk_and_late_keeper, in_restore, unwritable, busy_and_newcomers, busy at the end, in closing: closing (disks: empty) | none |
| 8004 | disks | damaged_note, late_keeper x2, read_while_paused, unwritable, cloned_disk, in closing: draining (disks: head.json: cut; cloned) | none |
| 8005 | clients | all_leave x2, slow_saves, busy_beside_others x2, busy_and_newcomers x2, busy at the end x2, in closing: draining | none |
| 8006 | default | paused_and_newcomers, in_compaction x2, storm x2, in_commit x2, pause_many, kill_two x3, partition x2, cut_stagers, cut_some_paths x2, in_transfer x2, disk, all_of_a_kind, lossy, kill x2, kill_etcd, pause, feeder_away, busy at the end, in closing: closing (disks: old) | none |
| 8007 | disks | damaged_note, late_keeper, disk_gone_for_good, majority_away (disks: head.json: cut; gone for good) | none |
| 8008 | clients | busy_beside_others x4, all_leave x2, busy_and_newcomers x2 | none |
| 8009 | default | cloned_disk, disk, kill_two, terminate, own_doing, in_commit, busy_and_newcomers, closed_in_backward, long_outage, busy at the end (disks: cloned; empty) | H5 |

In seed 8009, 773 of 2,461 steps were held out, or 0.31, where H5 allows 0.3. The check is at fault: it counts only steps that were trained on or held out,
and the run was overloaded. Of all 4,883 steps that were put, 0.158 were held out, for a setting of 0.15.
It now counts all the steps that were put, within the same bounds.

## A fourth round, at commit 0fea7dd1

A new tester ran 26 seeds, once each and two at a time, on four cores of a crowded machine. They made 9,320 versions, and put 97 of the list's 196 promises to the test.

| Seed | Options | Faults | Violations |
|---|---|---|---|
| 4001 | default | unwritable, cloned_disk, pause x2, damaged_note, own_doing x2, in_compaction, checkpoint_put_back, in_transfer, in closing: last version (disks: cloned; head.json: digit) | none |
| 4002 | `--faults disks` | disk_and_late_keeper, damaged_etcd_disk, in closing: last version (disks: old; empty; etcd: database) | none |
| 4003 | `--faults clients` | closed_in_backward x2, wrong_step, paused_and_newcomers, busy_and_newcomers x4, busy_beside_others, all_leave x2, busy at the end, in closing: closing | none |
| 4004 | default | kill_two, all_of_a_kind, damaged_note, disk_gone_for_good, through a close and a resume, in closing: closing (disks: head.json: cut; gone for good) | none |
| 4005 | `--faults disks` | late_keeper x2, read_while_paused, busy at the end, in closing: draining | R5, R6, R7 |
| 4006 | `--faults clients` | closed_in_backward x2, busy_and_newcomers x3, twin_rank x2, all_leave x2, wrong_step, slow_saves, busy_beside_others, paused_and_newcomers | none |
| 4007 | default | pause, partition, late_keeper, cut_some_paths, disk_and_late_keeper, no_trainers, all_leave, all_of_a_kind, everything, busy_and_newcomers, busy at the end, in closing: draining (disks: old) | V11 |
| 4008 | default | no_trainers x2, cut_some_paths, feeder_away, kill_etcd, wrong_step x2, terminate, cannot_be_called, all_of_a_kind, in_restore, disk, cut_stagers, lossy (disks: old) | none |
| 4009 | `--faults clients` | busy_and_newcomers x2, wrong_step, all_leave, paused_and_newcomers x2, twin_rank, busy_beside_others x3, rewinds_in_outage, in closing: closing | none |
| 4010 | default | none | none |
| 4011 | `--faults disks` | disk_gone_for_good x2, read_while_paused (disks: gone for good; gone for good) | none |
| 4012 | default | busy_beside_others, everything, cut_stagers, busy_and_newcomers, in_compaction, cut_some_paths x2, damaged_etcd_disk, in closing: last version (disks: etcd: gone) | none |
| 4013 | default | leave_and_join, busy_and_newcomers, unwritable, pause_many, damaged_etcd_disk, kill, all_leave, read_live, in closing: draining (disks: etcd: database) | none |
| 4014 | `--mix '{"commit_s": 20, "stagers": 2, "trainers": [[0, "plain", 16], [1, "ahead", 16]]}' --faults clients,in_restore,kill,pause_for_long` | all_leave x5, kill x2, in_restore x2, wrong_step, busy_and_newcomers x3, slow_saves, in closing: draining | none |
| 4015 | `--mix '{"keepers": 1, "interrupts": true}'` | storm x3, lossy, leave_and_join x2, pause x6, kill x3, cut_node, pause_many x2, partition x4, terminate x4, closed_in_backward, kill_for_long, all_of_a_kind x3, kill_two x4, in_commit, in_transfer x2, cut_stagers | none |
| 4016 | `--mix '{"keepers": 5, "retune": true, "resume": true}' --faults in_restore,in_commit,in_transfer,close_and_resume,partition` | close_and_resume, in closing: draining, through a close and a resume, partition, in closing: closing (disks: old) | none |
| 4017 | `--faults wrong_step,kill,in_commit,pause_many,cut_stagers,all_leave` | cut_stagers x3, kill x2, all_leave x2, pause_many x2, wrong_step x4, in_commit, in closing: closing | none |
| 4018 | `--faults disks` | damaged_etcd_disk x2, disk_and_late_keeper, busy at the end x2, in closing: draining (disks: etcd: database; old; etcd: database) | none |
| 4019 | default | own_doing, storm, lossy x2, cut_some_paths, cut_stagers, leave_and_join, pause_many, kill_for_long, late_keeper | none |
| 4020 | default | none | none |
| 4021 | `--faults clients` | wrong_step x2, all_leave x2, busy_and_newcomers x5, slow_saves x2, in closing: last version | none |
| 4022 | default | in_transfer, disk, damaged_etcd_disk, own_doing, cannot_be_called, through a close and a resume, storm, pause_many, lossy x2, kill, kill_etcd, terminate, pause, cut_stagers (disks: old; etcd: gone) | none |
| 4023 | `--faults in_restore,closed_in_backward,all_leave,own_doing,leave_and_join` | all_leave, in_restore, closed_in_backward x3, leave_and_join x2, busy at the end x2, in closing: closing (disks: old) | none |
| 4024 | default | feeder_away, unwritable, all_leave, no_trainers, damaged_etcd_disk, in closing: draining (disks: etcd: database) | none |
| 4025 | `--faults disks` | damaged_note x2, damaged_etcd_disk, disk_and_late_keeper, in closing: last version (disks: head.json: empty; etcd: database; head.json: digit; empty) | none |
| 4026 | `--faults clients` | all_leave x3, paused_and_newcomers x2, wrong_step, slow_saves x2, closed_in_backward, busy_and_newcomers x2, busy_beside_others, in closing: closing | none |

In both failures the check asked for more than is promised.

- **4005.** The seed drew `stock = "memory"` and no replays, and its keepers were paused for 26 s. So tens of thousands of samples were waiting when the simulation ended, with no stop.
  The drain used 19,096 in 140 s, and never stood still for over 1.1 s once the keepers were back. The check allows a drain 100 s whatever its size (R5); the documents set no bound.
  It then killed the draining run and started only the keepers, which closed it, as they should. That gave R6 and R7.
- **4007.** All three trainers validated for 25 s, and the run was stopped with `--patience-s 20`. Three versions were undone after that deadline, as `stop` says they will be.
  The trainers woke 0.2 s later, before the close, and loaded the restore, which the check's V11 does not excuse. It does not record a stop's patience: 20, and not 1, follows from the leader's log.

Another tester agreed, and replaced the two rules.

- **R5.** The 100 s still hold for a stop. With no stop, a drain may take longer only while it trains on 100 fresh samples in 5 s, and must close within 15 s of the last time that it did.
  The record of 4005 has 360 or more in each such span from the 100th second until it was killed. Run once more, the seed passed, but its drain took only 65 s.
- **V11.** Each stop and its patience are recorded. An undo is excused only after that deadline and before any resume, for a trainer that was validating from the deadline to the restore.
  The record of 4007 passes with a stop of 20 s added. It still fails with none, with one of 30 s, and with one whose deadline came before the validation.

That tester also read the core, and found six bugs that were not known. Each repeated on real processes, and passed with its trigger left out.

| Promise | What goes wrong |
|---|---|
| C12 | `close` returns though the run has undone the trainer's version, if `step` has already read of the run's end |
| G4 | After a `close` in the first step that follows a restore, `step` says `missed` of a gradient that is applied |
| V1, V7 | A trainer that is outvoted at its last step leaves with the wrong weights, and `close` returns |
| V7, H4 | An outvoted replica's held-out loss is pooled into that of the sound version |
| O4 | In a run that has never trained, corrected first weights of the same shape are replaced by the mistaken ones |
| [Training's rules](../docs/reference/training.md#batches-and-steps) | A loop's end overwrites undone training and does not raise, if any commit has followed the restore |

## After the fourth round's last fixes, at commit a0000168

A tester who wrote none of the code ran the 20 seeds 5001 to 5020, once each and three at a time, on four cores of a crowded machine (a load of about 30 to 110 on 32 cores).
They made 3,777 versions, and put 97 promises to the test.

| Seed | Deck | Faults | Violations |
|---|---|---|---|
| 5001 | default | kill_etcd, all_leave, cut_some_paths, everything_and_disk, disk_damage, in closing: last version (disks: empty) | none |
| 5002 | disks | late_keeper, disk_and_late_keeper, damaged_note, in closing: closing (disks: empty; mark.json: cut) | none |
| 5003 | clients | paused_and_newcomers, busy_and_newcomers x2, in closing: draining | none |
| 5004 | default | in_restore, twin_rank, cloned_disk, everything, slow_saves, in closing: closing (disks: cloned) | none |
| 5005 | default | lossy, twin_rank, disk_damage, kill_etcd, pause, cut_node, kill_for_long x2, damaged_etcd_disk, unwritable, busy at the end, in closing: last version (disks: etcd: log) | none |
| 5006 | default | busy_and_newcomers, checkpoint_put_back, storm x2, leave_and_join x2, kill_two, terminate, in_commit x2, all_of_a_kind x3, pause, cut_stagers, partition x3, kill_etcd, cut_node, lossy, own_doing, kill x2, cut_some_paths, in closing: closing | G9 |
| 5007 | disks | damaged_note, damaged_etcd_disk x2, disk_and_late_keeper (disks: identity.json: cut; etcd: database; etcd: log; old) | none |
| 5008 | clients | busy_and_newcomers x3, all_leave, busy_beside_others x2, paused_and_newcomers, in closing: closing | none |
| 5009 | default | cut_node, cut_some_paths x2, busy_beside_others, in_transfer, leave_and_join, kill, in_commit, all_leave, all_of_a_kind, pause_many | none |
| 5010 | default | none | none |
| 5011 | default | unwritable, in_transfer, pause_many, busy_beside_others, cannot_be_called x2, all_of_a_kind, read_live, damaged_note, paused_and_newcomers, pause, leave_and_join, lossy, terminate, kill_for_long, busy at the end, in closing: closing (disks: mark.json: empty) | none |
| 5012 | disks | cloned_disk, damaged_etcd_disk (disks: cloned; etcd: gone) | none |
| 5013 | clients | all_leave x3, rewinds_in_outage, twin_rank, closed_in_backward | none |
| 5014 | default | partition, paused_and_newcomers, disk, damaged_etcd_disk, through a close and a resume, in closing: closing (disks: old; etcd: database) | none |
| 5015 | default | kill x2, in_transfer, late_keeper, terminate, all_leave, disk_and_late_keeper (disks: old) | none |
| 5016 | default | partition, leave_and_join, damaged_etcd_disk, through a close and a resume, in closing: closing (disks: etcd: torn) | none |
| 5017 | disks | damaged_note x2, late_keeper, read_while_paused, majority_away, in closing: draining (disks: head.json: digit; identity.json: empty) | none |
| 5018 | clients | wrong_step, busy_and_newcomers x2, all_leave x2, rewinds_in_outage, busy_beside_others, slow_saves, twin_rank, closed_in_backward, in closing: last version | none |
| 5019 | default | busy_and_newcomers, all_of_a_kind, damaged_etcd_disk, partition, in_restore, kill_for_long, in closing: closing (disks: etcd: database) | none |
| 5020 | default | none | none |

In seed 5006 the check is at fault: it asked for gradients from a trainer that it had told to leave, and had not started again.

- In a storm, `leave_and_join` sent the trainer SIGTERM. Its stager was then interrupted, all keepers were killed, and it was paused for 2 s. `close` returned after 12.8 s, and the process exited with 0 after 18.2 s.
- `come_back` in `faults.py` waits 15 s for the exit, after a sleep of up to 4 s, and then marks the trainer as due even if it still runs. The supervisor clears that mark when a trainer exits with 0.
- The three trainers that were running went on contributing until the close.
- Exits were slow in the other seeds too, 3 to 22 s after `close`. Trainers that were sampled in later seeds spent most of that time waiting for a core. A process that had only imported PyTorch took 1.4 s to exit.

The check has since been mended: a process that was told to leave is started again when it exits, however late that is. The next fault still waits only 15 s for it, and G9 still allows 45 s, so a trainer that never exits fails as before.
The seed was then run once, and passed. Its faults were not the same, since they depend on timing, so the late exit was also tried on the supervisor alone: it now brings a restart, and did not before.

**Checked by a second tester.** That was less strict in one way: a `close` that hung for more than those 15 s and then returned used to fail G9, and now passed.
So the judge now requires that `close` has returned by then, unless another fault struck during the wait (C12). Only the process's exit may be later. `plant.py` plants it; no real run has been that slow since.

## The whole check, at commit 71b68f3d

`python -m benchmarks check` ran whole, with seed 113856, on a machine that the tests were using too. **It ended with `passed: false`.** No part was incomplete.

| Part | Result |
|---|---|
| The soak, 14 chaos runs, and the tests of the adapters and of hostile input | No violation. Six chaos runs missed a target for speed. |
| 508 cases of damaged disks | In four, a lone keeper on a full disk waited without saying why. That came from [239's fix](bugs/bug-239-full-disk-passes-for-damage.md), and is mended: those four now pass. |
| 120 mutants | One survives: the guard in `stager/samples/batching.py` for a trainer that has missed in a drain. [709's fix](bugs/bug-709-sits-out-for-ever.md) had made it needless, and it has been removed. |
| 5,000 seeds of the simulator | Two failed. |

- **Seed 114059** is what is left of [301](bugs/bug-301-minority-wins-the-vote.md). The only replica took a wrong step, and it was built on just as three joiners had loaded the version before.
- **Seed 2114402** made no version within 10 s of its last fault, as no stager had a sample. It has pairs, a small ring and 30% of its steps held out, and this is the wait that [405](bugs/bug-405-held-out-pairs.md) costs, so the check was wrong.
  Steps 4 to 7 are held out and a target is 3 steps on, which bars every pair from step 1 to step 10. The first sample that may be trained on was put 11.1 s after the last fault, and a version followed 1.1 s later.
  The check allowed for such a spell only with windows. It now does with pairs too, judging by the puts and the draw alone: a version is due within 10 s of the last fault, or 3 s after the first such sample if that is later, and the spell may last 20 s.
  Of 98 other seeds with the longest spells, all pass, and one needed the allowance (2201887, 11.3 s). `tests/simulator/test_meshes.py` has the seed, and a planted bug that must still fail in it.
  A second tester found the allowance too wide: it also went to runs that hold nothing out, and to runs whose stagers still had samples to train on. Neither gets it now. Both seeds pass, as do 60 others with such pairs.

At 0fea7dd1, 5,000 other seeds had 19 failures. They led to bugs [232](bugs/bug-232-new-leader-cannot-save-a-laggard.md) and 235, and to more of [319](bugs/bug-319-live-losses.md).

**The tests on an overloaded machine.** With a load of 120 on 32 cores, six tests failed. Two ran out of time, and etcd wrote one entry more than a test allows. A trainer was interrupted again and again without making a step,
and a drain did not end within a stop's 30 s. In the sixth, a rank's last puts were in no record after its feeder was killed, most likely by [816](bugs/bug-816-rank-ends-before-its-feeder.md). None of those tests was changed.

## A fifth round, at commit 2af1b758

A tester who wrote none of the code ran the 20 seeds 6001 to 6020, once each and two or three at a time, on four cores of a crowded machine.
They made 5,025 versions, and put 98 promises to the test.

| Seed | Options | Faults | Violations |
|---|---|---|---|
| 6001 | default | in_compaction, twin_rank, pause_for_long, in_commit, kill, own_doing, kill_two, damaged_etcd_disk, cut_node, disk_and_late_keeper, busy at the end, in closing: closing (disks: etcd: database; old) | none |
| 6002 | `--faults disks` | read_while_paused, disk_and_late_keeper, in closing: closing (disks: old) | none |
| 6003 | `--faults clients` | slow_saves, busy_beside_others, wrong_step, busy_and_newcomers x2, twin_rank, all_leave x2 | none |
| 6004 | `--faults in_restore,in_commit,in_transfer,close_and_resume,partition` | close_and_resume, in closing: draining, partition x3, in_transfer x3, in_commit, in_restore, in closing: closing | none |
| 6005 | default | kill_two, closed_in_backward, disk, rewinds_in_outage, kill, pause_for_long, lossy, busy at the end x2, leave_and_join (disks: empty) | none |
| 6006 | `--faults wrong_step,kill,in_commit,pause_many,cut_stagers,all_leave` | all_leave x4, pause_many x2, in_commit x3, cut_stagers, wrong_step x2, kill, in closing: draining | none |
| 6007 | `--mix '{"keepers": 1, "interrupts": true}'` | checkpoint_put_back, close_and_resume, busy at the end x2, in closing: closing x2, through a close and a resume | none |
| 6008 | `--faults feeder_away,rewinds_in_outage,twin_rank,kill,everything,close_and_resume` | close_and_resume, through a close and a resume, kill, in closing: closing (disks: old) | none |
| 6009 | `--mix '{"keepers": 5, "retune": true, "resume": true}'` | disk, in_transfer, pause_many, disk_damage, in closing: closing (disks: empty; old) | none |
| 6010 | default | none | none |
| 6011 | `--faults disks` | unwritable, late_keeper x2, damaged_note, damaged_etcd_disk, busy at the end (disks: head.json: digit; etcd: log) | none |
| 6012 | `--faults clients` | rewinds_in_outage, busy_beside_others, busy_and_newcomers x2, in closing: draining, in closing: closing (disks: old) | B2, D1, D4, D5, F10 |
| 6013 | default | pause, in_compaction, disk_and_late_keeper, terminate, long_outage (disks: empty) | H5 |
| 6014 | `--mix '{"commit_s": 20, "stagers": 2, "trainers": [[0, "plain", 16], [1, "ahead", 16]]}' --faults clients,in_restore,kill,pause_for_long` | pause_for_long x3, paused_and_newcomers, rewinds_in_outage, wrong_step, busy_and_newcomers, in closing: closing | none |
| 6015 | default | storm, cut_node x2, kill_etcd x2, kill x3, partition x2, in_commit x2, all_of_a_kind x2, own_doing, disk_damage, pause, disk, kill_two x2, closed_in_backward, in_restore, wrong_step, pause_for_long x2, late_keeper, busy at the end (disks: empty) | none |
| 6016 | default | disk_gone_for_good, damaged_note x2, wrong_step, kill x2, cut_stagers, in closing: draining (disks: gone for good; settled.json: digit; settled.json: cut) | none |
| 6017 | default | in_compaction, busy_and_newcomers, pause x2, pause_many, lossy, all_leave, leave_and_join, twin_rank, pause_for_long, in closing: closing | none |
| 6018 | `--faults storm,in_compaction,everything,long_outage,cannot_be_called,lossy` | storm, lossy, cut_stagers x2, in_commit x2, cut_some_paths, everything, long_outage, in closing: last version | none |
| 6019 | `--mix '{"rows": 32, "stagers": 3, "trainers": [[0, "plain", 16], [1, "ahead", 16], [2, "fetch", 16]]}' --faults in_commit,in_transfer,in_restore,all_leave,kill,cut_stagers` | in_transfer x4, cut_stagers x2, all_leave x3, kill, in closing: draining | none |
| 6020 | default | none | none |

In both failures the check was at fault. A second tester judged the records anew, and mended it.

- **6012.** A rank put step 0, was interrupted in its first put of step 1 before that took effect, as B5 allows, and went back to step 0. `rank.py` took that for a new incarnation.
  To the `Producer` it was more of step 0, so indices counted on, and a box that came twice was refused. The ledger has nothing of that step 1, and all of both puts of step 0.
  A rank now goes back only to a step before the last for which it has a receipt, and otherwise puts one more first. The judge is as it was.
  So no run goes back by one step straight after such a put, where a client cannot know which answer is right. The seed was then run once and passed, as did a new one, 6201, with 29 such puts between them.
- **6013.** H5 found 211 of 3,774 steps held out. Since seed 8009 it divides by all the steps that were put, but it still counts only the held-out steps that reached a stager,
  and three quarters of the samples were shed. The draw holds out 601 of the ledger's 3,783 steps, or 0.159, for a setting of 0.15.
  H5 now divides by the steps that reached a stager, whatever became of them there, within the same bounds. The records of 6013, 6005 and 6018 give 0.176, 0.154 and 0.147.
  It fails if three quarters of the held-out steps are made to go to a buffer, which `plant.py` now does.

The tester also wrote a second checker, which is not kept here. It ran seeds 6101 to 6112 on loopback, with kills, pauses, SIGTERM and outages of the keepers, and no cuts.
It worked every version out from the samples' values, and held each fate and the Parquet table to that. Its mixes had what the check's lack: steps near 2<sup>63</sup>, ranks up to 2<sup>31</sup> - 1,
odd and long names of kinds, batches of 600, losses that are not finite, 19 feeders, eight trainers on a node, a commit every 0.05 s, and faults before the first update.
Ten seeds passed. In 6110 the checker was wrong: it expected first weights that had been replaced to survive. Seed 6112 found the last bug below.

The other three came from reading the core. Each of the four repeated on real processes, and passed with its trigger left out.

| Promise | What goes wrong |
|---|---|
| D7, D9, Q5 | Twenty feeders that put every 10 ms keep all of a lone stager's places. With 24, four nodes waited for up to 59 s under a light load, and dropped samples as `ring_full`. |
| C1, V11 | After a change of leader and a stager's restart, a joiner's random weights replace committed first weights that a trainer holds in its long first batch |
| R1, R2 | After a change of leader, a trainer that hangs in the run's first batch keeps a newcomer from training, and `status` does not say why |
| C12 | A trainer applies others' updates while `close` waits, and so returns at a version that is not committed, and may be undone |

## A sixth round, at commit 21fc5864

A tester who wrote none of the code ran the 20 seeds 7001 to 7020 with no options, once each and three at a time, on four cores of a crowded machine.
**Eighteen passed, one failed H5, and in one the check crashed.** The check was at fault in both, and no broken promise was found.
The 19 that were judged made 4,459 versions, and put 96 promises to the test. Later changes to `src/` are not covered.

| Seed | Faults | Violations |
|---|---|---|
| 7001 | busy_beside_others, kill x4, terminate, cut_node, in_restore, busy_and_newcomers x2, in_compaction, leave_and_join x2, in closing: draining | none |
| 7002 | no_trainers x2, everything, all_leave, cut_stagers, partition, busy at the end, in closing: last version | none |
| 7003 | kill_etcd x2, kill_two x2, kill, own_doing x3, in_compaction, slow_saves x2, cut_some_paths x2, storm, pause, cut_node, lossy, in_transfer, cut_stagers, everything, in closing: closing | none |
| 7004 | late_keeper x2, in_compaction, unwritable, disk_and_late_keeper, in_commit, busy at the end, in closing: closing (disks: old) | H5 |
| 7005 | leave_and_join x2, pause x2, no_trainers, cut_some_paths, storm, own_doing x2, kill_etcd x2, in_transfer x2, kill_two, unwritable, in_restore, all_of_a_kind x3, closed_in_backward | none |
| 7006 | pause_many, kill_for_long, in_compaction, kill, late_keeper, slow_saves, in closing: draining | none |
| 7007 | partition x2, kill, disk_and_late_keeper, kill_for_long, read_live, own_doing (disks: old) | none |
| 7008 | disk_and_late_keeper, closed_in_backward, in_transfer, busy_beside_others, terminate, kill_two, kill, rewinds_in_outage, in closing: closing (disks: empty) | none |
| 7009 | wrong_step, kill x2, lossy, in_compaction x2, pause x2, everything_and_disk, disk, damaged_note | not judged: the check crashed |
| 7010 | none | none |
| 7011 | all_leave, terminate, cut_node, read_live, busy_beside_others, in closing: closing x2 (disks: old) | none |
| 7012 | partition, close_and_resume, in closing: closing, pause_for_long, in_compaction, damaged_note, own_doing, in_commit, in closing: draining (disks: mark.json: cut) | none |
| 7013 | cut_stagers x2, cut_some_paths, all_leave x3, pause, in_commit, pause_many x2, in_restore, terminate, leave_and_join, own_doing, kill, cut_node | none |
| 7014 | pause_many x2, in_restore, kill, in_commit, cut_stagers, disk, cut_node, damaged_etcd_disk, in_transfer, through a close and a resume, in closing: closing (disks: empty; etcd: gone) | none |
| 7015 | kill_two, partition, busy_beside_others, own_doing, kill, cloned_disk, disk_gone_for_good, in closing: closing (disks: cloned; gone for good) | none |
| 7016 | terminate, own_doing x2, busy_beside_others, damaged_note x2, no_trainers, in_compaction, kill, in closing: last version (disks: identity.json: empty; identity.json: gone) | none |
| 7017 | disk x3, damaged_note, all_leave, unwritable, in_restore, cut_stagers, everything_and_disk (disks: old; head.json: digit; old; old; empty) | none |
| 7018 | partition x2, own_doing x3, majority_away, busy_and_newcomers, kill x2, damaged_note, storm, pause, in_transfer, all_of_a_kind, kill_two x2, terminate (disks: settled.json: empty) | none |
| 7019 | all_leave, in_transfer, own_doing, kill, pause, cut_node, in closing: closing x2 (disks: old) | none |
| 7020 | none | none |

- **7004.** H5 found 1,083 held out of 3,116 steps, or 0.348. Since seed 6013 it divides by the steps that reached a stager, but it left out the 3,783 that were lost with one.
  Of all 7,106 steps that were put, 0.152 were held out, for a setting of 0.15. Each is in the seed's draw, and no drawn step was trained on. The seed was not run again.
  A copy of the judge that also counts steps lost with a stager, or cut off by a stop, gives 0.157. It passes the other three records that H5 judges, and catches the planted violation.
- **7009.** A keeper was given an empty disk, and killed 1.5 s after its restart, before it had made its directory. `damaged_note` then had no file to choose.
  A copy of the check that first waits for one passed this seed, and 7021 with `--faults disk,damaged_note`, once each. Faults depend on timing, and neither run met that case again.

A second reader accepted both mends, but for the steps that a stop cut off, which need not have reached a stager. They stay out, and 7004 still gives 0.157.

The same tester read the latest changes to tests.

| Change | As strict as before? |
|---|---|
| b7c50e4b, P4 in `Recovery.tla` | Stricter. The model passes, and its planted bugs are still caught. |
| 406cb806, the simulator's allowance for pairs | Stricter: both new conditions only take the allowance away. |
| d68023ed | It changes only the journal. |
| b498e316, the check from outside | C12 is a new demand, though any fault on any node during the wait excuses it. Ranks no longer go back by one step straight after an interrupted put, as said above. H5's lower bound is rightly eased for shed steps, but its divisor was wrong: see 7004. |
| 83e9eae6, first weights | Not for [bug 363](bugs/bug-363-corrected-first-weights.md), on purpose: its wider fix went with its two tests, and it is a known issue again. One of them also had a holder that was given up come back, and audited the run. `test_a_new_leader_waits_for_the_holders_node_and_says_so` now does that, and passes. The rest is as strict or stricter. |
| cf98801f, `crash_undoes_something` | Yes, by reading. It asserts the same, on a ledger that has the latest version that a trainer was told of. The wait is bounded, and fails if the ledger never has it. |

## Seeds 9401 to 9420

Seventeen passed. The other three each found a fault in the judge, and their kept records pass the mended one. None was run again.

| Seed | Found | Cause |
|---|---|---|
| 9407 | W2: two followers called version 29 committed, and the ledger lists it as undone | Versions 29 and 34 both restored checkpoint 27, so those weights were safe. The judge now accepts a restore that the next one repeats. |
| 9413, 9417 | R6, and in 9413 also D2, in attached runs | The first run was closed and resumed. The judge held runs that had closed to account for the new ranks, and new runs for the old feeders' exits. |

Seeds 9433 and 9437, which also have attached runs, then passed.

The planted `buffer_full` in `tests/check` was missed once on crowded cores. That run had 7,154 true ones, and the judge excuses a few more after those. The plant now also empties the buffers in the records.

## Seeds 9501 to 9520, at commit bafda948

**Twelve passed and eight failed.** No failure shows lost data or wrong weights. Two found bugs in the system, and one a fault in the judge.
Other checks held the machine at a load of about 200 on 32 cores, so the ranks spent 0.82 to 0.99 of their calls waiting for a core.
The first ten seeds ran four at a time in one of the kernel's scheduling groups, which got under 2 cores when it was measured, and six of the failures are theirs. The last ten had a group each.

| Seed | Found | Cause |
|---|---|---|
| 9501 | C18, C1, Q2 | **A bug.** `retrain` gave each question one second, so it never heard a leader that took longer, and said that none was in charge. The retrain went ahead, which the judge took for lost commits. `stop` had the same limit. A try now has a third of the time without an answer, up to 5 s. With a keeper and the command taking turns of 0.7 s, the old code gave that error and the new one got its answer. |
| 9507 | V15 | **A bug.** A script changed its weights, and a held Ctrl-C took the place of the error. The weights had been put back, so the loop went on rightly, but untold. A test that aims the Ctrl-C showed the same. The error now comes with the next batch. |
| 9511 | H5 | The judge took every `too_old` sample for one that a stager kept for training, but feeders drop those too. It now needs a receipt that says staged. |
| 9502 | R1 | After a kill of everything, the stager took 32 s to start, and the lead changed twice. The restore came at 52 s, with no new version by 60. |
| 9506, 9514 | R1, F9, Q2 | No version within 90 s of the start. The first leaders came after about 67 and 90 s. In 9514, two of five etcds also panicked as they started, and their keepers began to join them again. That panic was not traced. |
| 9513 | D5, M2 | `lagged` with no fault of that run's own, while leaders logged that they were paused or busy. It looks like seed 37's starvation, and was not traced further. |
| 9517 | R7, R6, Q2 | The run opened 32 s after the resume, and no `status` showed it by 40 s. R6 was the tester's doing: ending the script that began the seeds orphaned their process group, and the kernel hung up a frozen feeder. That signal may have reached 9505, 9506 and 9514 too. |

Each Q2 was of processes that were still there 2 s after the final kill: followers' own, which run at a low priority, and in 9514 the check's.
Seeds 9502, 9506, 9513, 9514 and 9517 passed once each at 5967b1e9, at a load of about 50. After the mends, 9507 and 9511 passed once each, at 6702433a.

Seed 9501 then got further, and failed D5 three times over the `ring_full` of what members leave with a feeder in an outage. The guide documents that drop, and the judge did not know it. Each was in a true outage, or as the run began.

| Rule for it | Why it was wrong |
|---|---|
| Nothing from that node was marked staged in the second after the rank's exit | A put with nothing to send is marked staged too, and an empty one had the name of the next |
| That, by puts with samples, and no trainer got any sample of that rank | An outage may end just as the ring is dropped. This refused 5 true drops in each of two runs. |
| Nothing was staged from that node, or taken of that rank, from its start to a second after its exit | It passes the three records, once empty puts are left out. It would refuse that reason for 0.73 to 0.80 of their used samples, where the old judge refused it for all. |

With that rule its fifth run passed, at 21ebb956. Faults depend on timing, so that run had no retrain.
A second reader found the rule less strict than the old one, so it is only `patches/ring-full-in-an-outage.patch`, for commit 24908438. The judge can therefore still fail a sound ensemble on D5.

## Seeds 27201 to 27220, at commit 7369b1a0

Each had two cores to itself, and 18 of the 20 passed.

| Seed | Broke | Cause |
|---|---|---|
| 27209 | F5, G3, G6, G12, V10 | The check's own team took a copy of three rows for real ones, as it knew only copies of two. It now knows a copy of all the first one's rows. A second reader found from the records that the copy had no weight, and that the new rule is as strict. The seed then passed. |
| 27217 | R4, H4, M2 | [7037](bugs/bug-7037-feeder-crashes-as-a-shared-ring-goes.md), now fixed, and [3051](bugs/bug-3051-ensembles-loss-names-no-step.md). M2, 585 samples `lagged` after another run's fault, was not traced. |

Of 18 seeds before those, at 10ccc620 (9401 to 9409 and 27101 to 27109), two failed. 9407 showed 3051. In 27108, H5 saw 35 held-out stretches of 264, where the seed draws 41:
the other six were lost with a stager, and the judge counts those for training. No drawn stretch was trained on. The judge is unchanged, so it can still fail a sound run in that way.

## An ensemble that ends amid the faults

Seeds 731401, 731403 and 731406 draw ensembles of 200 members, which run two at a time. At 29413084 all three showed 3051. In two, the check also reported Q1, and its judge of the ledger crashed.
The guess was that the members had all ended while faults were still drawn. On crowded cores a member takes longer to start, and a seed's 90 s met fewer than half of them, so two were run again at 29413084 with `--seconds 300`:

| Seed | The last of 400 ranks closed | `draining`, `closing` | Samples saved | The check ended the run | Found |
|---|---|---|---|---|---|
| 731403 | 349.9 s | 351.0, 353.0 | 353.2 | 349.2 | H4, which is 3051 |
| 731406 | 349.2 | 349.8, 352.3 | 352.8 | 366.0 | H4; Q1 five times; R6 ten times |

So the run was right: it closed when its simulation had ended, and saved only after its last version. Its audit passed. The judge dates a close from the check's own order, which came 13 s after the save.
The crash did not come again by itself. It needs a story that gets stuck before that order, as one does that waits for versions from a closed run. With the order taken out of 731406's records, L11's rule raised `IndexError`. It no longer does.

| Option | |
|---|---|
| Date the close from the last rank's end | Every fault's own demands, such as new versions within 60 s, would need an excuse from then on, and the seed's remaining faults would meet nothing. |
| More members | It moves the race. |
| **The last two members run until the check ends them** | No rule changes. A run that closes earlier still breaks R6 and Q1, and every fault meets a live run. |

With `--mix '{"members": 24, "resume": true}'`, seed 731406 reached its last members early, ran them again after two resumes, and passed. As before, only a light seed with no faults lets an ensemble close with no `stop`.

## Causes that the judge now asks for

| Rule | It accepted | Now |
|---|---|---|
| D2 | Any open range | One in a closed run needs a fault of its feeder or node, a stop, or a fault in the close; or a rank that outlived the close. That must come between its last recorded put and the staging of a put that its node made 10 s after its end. |
| F7 | Any later signal on the node, and for a link any signal anywhere. The SIGTERM that ends the ranks thus excused every lost link and feeder, in a single run too. | Signals to ranks and trainers do not count, nor do other nodes' feeders. A link's fault must be at work between 6 s before the put and 10 s after, or 80 s after if another kept it in the ring. A close that was cut short still counts. |
| D5, `lagged` and `keep_rate` | Any fault or signal from 10 s before the put to 80 s after | A fault of that run or of the put's feeder, at work within 10 s of the put |
| H5 | It took a stretch that was lost with a stager for one of training's, and so failed seed 27108 | Such a stretch may be on either side, unless a trainer took some of it. What trainers took is new evidence, also against a split stretch. |
| H4 | No run had two shapes of a kind | The mix `shapes` gives each rank's rows their own. No seed draws it, as shapes are rare only while few samples are held out. A test freezes the ranks then, and trains on with replays. |

A rare shape's weight cannot be seen for each loss: a batch is also short while its trainer is slow. So each loss is only bounded, and most of those with a short batch beside a whole one must be exact. Other mixes keep the exact rule.

**A wrong guess:** that a fault is over 10 s after its processes have been started again. In seed 27217, on crowded cores, the first run had crashed whole and lagged for over 10 s after that, and the new D5 refused true drops.
A fault now lasts until there is a new version and samples pass its node again, for at most R1's 60 s. The judge then still refused 620 `lagged` samples of that run's two attached runs, in seconds with no fault of theirs or their feeder's. That run lacked the fix for 2054.

## A feeder that dies as it takes a ring

That run of 27217 also broke D2 and M1: one attached run called all 12 steps of a member's rank `not_offered`, 46 s after it had joined. The rank made its first put at 84.599 s, and its feeder was killed between 84.534 and 84.605.
The other two runs had every sample of it. A feeder first takes a ring over, and then taps it for each attached run in turn. Its heir found a predecessor and no marks of the third run, which is just how a ring looks to a run that was attached since.
My first guess was that the heir took rings before it had found the attached runs. It does not.

A feeder now writes the runs' ids into a new ring before it takes it over. The heir could instead have asked whether anything was read, but a ring does not say what a dead feeder had read and not yet marked.
`tests/fanout/test_claims.py` ends a feeder before each tap, and fails without the fix.

## The ensembles again

On four cores that other tests shared, so the ranks spent 0.79 to 0.91 of their calls waiting for one. All were judged by the rules above.

| Seed | Code | Found |
|---|---|---|
| 731403, 731406 | 015ab4ec | Nothing |
| 731401; and 731413, an ensemble with attached runs | 6f1d52ae, with the feeder's fix | Nothing |
| 27217 | The same | D4: 241 samples of the first member were `no_feeder`. No sample was `lagged`, in any of the three runs. |

That member closed 4.7 s after its feeder's process was started, and exited 3.9 s later. The node's next member was taken. So the feeder was most likely still starting, though it logs nothing that would show it.
The judge takes no slow start for a cause, and was not eased. An ensemble's members now start once `status` shows every feeder, as the reference tells users to. Other seeds' ranks still start with everything else.
With that, 27217 passed, and so did 27108.
