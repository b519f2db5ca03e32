# 4,096 x 512 on one machine

**The problem.** The whole grid should make versions at 0.8 of the rate of 8 trainers, with at most 128 sockets in any
process. On 32 cores that leaves 65 ms a round for 512 nodes: 4 ms of CPU each, trainer and stager together, and all of
them want it at the same two moments. So this measures what a node's part in a round *costs*, not how long it would
take on a machine of its own.

## How it is measured

`python -m benchmarks topology`, in about three minutes.

- All ranks put at the same moment. The steady state is two whole periods, so it includes the bursts.
- A batch is 48. Half is fresh, so a trainer can use 96 samples a second of the 102 that it is offered.
- Keepers and ranks run at a higher priority than the rest, in both runs, since they would have cores of their own.
  Without that, on a busy machine, keepers deposed each other ten times in a minute, and ranks that were waiting for a core
  failed the audit's raw 500 ms. `--same-priority` turns it off; at a quarter size the rate was the same.
- Sixteen feeders live alone, and the rest 64 to a process. A table of who last watched each descriptor lets the sweep of
  /proc count sockets for each feeder. It sweeps about ten times a second, so a shorter peak can escape it.

## Full size

Single runs, unless said. The Xeon was shared with other work that took 15 or 16 of its 32 cores, so only its counts mean much.

| | Machine | Versions a second | Ratio | Participation | Sockets | Promises |
|---|---|---|---|---|---|---|
| As first written, all at one priority | Xeon, busy | 1.20 | | 0.96 | 123 | a 715 ms block |
| Changes 1 to 3 | Xeon, busy, under a profiler | 1.90 | | 0.996 | 115 | held |
| 1 to 4 | EPYC, quiet | | **0.65** | 0.996 | 109 | held |
| 1 to 5 | Xeon, busy | 1.65 | 0.43 | 0.963 | 109 | held |
| All six, at 9213dbd; median of three | EPYC, quiet | 2.53 | 0.67 | 1.0 | 114 | held |
| At f10d250; median of three | EPYC, quiet | 2.83 | **0.74** | 1.0 | 109 | held |

In the first quiet run 8 trainers took 264 ms a round, and 512 a median of 373 ms: offers were spread over 72 ms, the first
update came 52 ms after the last offer, and the updates were spread over 71 ms. Stagers took 11.7 cores, trainers 5.6,
feeders 3.0 and the keeper 0.38. Losing the root's whole group just before a burst left a gap of 594 ms.

**The profile is flat.** Outside the bursts a stager spent 14% on its trainer's messages, 14% unframing, 11% sending, 10% on
orders, 9% on its tick and 7% on statuses (these overlap a little). A trainer spent 21% on two digests, 20% in Adam and 24% on the benchmark's own
checks. Everything runs with cold caches: a digest takes 0.18 ms alone and 0.44 ms in the crowd. Making one 11% faster was
not worth keeping. What pays is waking a process less often.

## What was changed

1. **A crowd visits few groups.** Each feeder dialled 16 groups to give each 16 KB: 65,536 handshakes a burst. Now it
   visits only as many as give every group 256 visitors, here 2, drawn afresh by appetite. Serving whoever is owed most,
   as few feeders do, was rejected on paper: thousands that see the same appetites would all choose the same groups.
   Where stagers' places are scarce, a feeder also holds only two links, and none idle.
2. **Fewer statuses.** The spare head carries one order and one status a beat, instead of all. A trainer that moves from one
   round to the next causes no status, and only owners report the result at once.
3. **Receipts and most of the books stay out of etcd's swaps** ([ledger-rate.md](ledger-rate.md)).
4. **Heads are kept off the owners.** The first stagers to join were both, and had the most sockets (115; then 97). The
   keeper also hangs up on old heads group by group, finds donors once for a whole crowd of joiners, and a feeder whose
   dials time out grows patient with all stagers, not only with the one that it tried.
5. **Work leaves the round's two ends.** The next batch is dealt in the middle of a long compute, and holding a link costs
   no system call unless something arrives on it.
6. **Most beats are left out** while versions come on time (`protocol/run/membership.py`), and a plan goes only to those who sum.

The last was compared on 128 trainers pinned to 8 of the Xeon's cores, with the full grid's rate of beats and visits:

| | Versions a second (8 trainers: 3.8) | Median gap, ms | Stagers' cores |
|---|---|---|---|
| 1 to 5 | 3.2 | 308 | 2.01 |
| **1 to 6** | 3.2 | 305 | 1.61 |
| 1 to 6, under `SCHED_BATCH` (not adopted) | 3.3 | 302 | 1.66 |

Asking the kernel for short turns (`sched_setattr`, 0.2 ms), so that stagers and keepers would overtake trainers, made it worse:
2.9 and 2.3 versions a second against 3.1 and 3.15, in the same setting with a swinging load beside it. A stager that is
interrupted more often answers each message alone, with colder caches; that is our reading, not a measurement.

**Wrong guesses.** Change 2 was expected to halve a stager's CPU. With 128 stagers on all cores it went from 3.52 cores to 3.50
(the second under a profiler), because at that size 25 beats a second outweigh the rounds; that is what led to change 6. And change 6 saves a fifth of the CPU
but hardly any time, presumably since most beats had fallen while the trainers slept. What is left is about 2 ms a node at each end
of the round, most of it in the trainer.

## Sockets

At 512 stagers the root of the sum has the most: 46 for gradients, 30 for dealing, up to 20 feeders and 8 others. The keeper has
64 heads, at most 40 callers and a few to etcd and its peers; it peaks while everybody is starting, at 109 to 112.
