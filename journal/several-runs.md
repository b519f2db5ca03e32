# Several runs on one ring

**The problem.** Users train a few models at once, since a stream passes only once. The only way was a `Producer` for each run in every rank. That changes the simulation,
and the copies and deadlines add up: an outside study saw 25 ms a step with two runs, against 7 ms with one.

**The choice.** Each model is a whole run. The feeder has one ordinary `Feeder` for each, with that run's keys, so no keeper, stager, trainer or message changed.
Each reads the same ring through its own marks, and `ring/claims.py` merges them into the one set that the rank sees. The rank's side gained only a gap in its layout.

## Options

Only the last was built. The others were rejected on paper, so they have no figures.

| Option | Why not |
|---|---|
| One grid with several sequences of versions | About 48 files assume one, and the models would share every outage. |
| The feeder copies each put into a second ring for each run | It needs no marks, but a copy and a ring's memory for each run. The first run could still fill the rank's ring, so claims must be revocable anyway. |
| A feeder process for each run | The rank would have to merge the marks and revoke claims, in Python and in C, inside its deadline. Under Slurm one job would start processes on another's nodes. |
| A quota for each run, with nothing revoked | A paused run keeps what it has. A ring holds three steps, so three pauses at different times starve the fourth run. A crowded step pins every slot at once. |
| Attached runs' marks in the feeder's memory | An heir could not tell what had been sent, nor where a run had joined. It would have to write off every backlog. |
| **Marks for each run in the ring, and claims that can be lost** | 7 MB of address space in each ring, untouched while a run is alone. |

## The rules, and why each is there

- **Half the ring.** A ring has room for three steps, or 64 MB. Above half of that, the oldest entries are taken from whoever still holds them, but only if another run has finished with them.
  So runs that are all behind keep the whole ring, as one does alone. Nothing is taken until a while after another run has finished with it, or the first run to finish would cut the others short.
  The feeder does not know the limit that a rank has set itself, so a put that was cut as `ring_full` also counts as pressure.
- **Slots are taken too.** Data comes back when it is dropped, but a slot only when its rows are durable, which never happens under paused keepers. After 4,096 slots the others would starve.
  So those go back early, and two words in the ring say from which step. Only if the feeder then dies does that become an open range.
- **A run's share is stored with the put.** An heir has another keep rate. With that it would drop as `keep_rate` what its predecessor had sent.
- **No link is cut.** A block on a link pins its chunk, so a laggard's link copies what it has yet to write: see [seed 37](#seed-37-and-silent-links).
- **The first run owns the stream.** Its launcher ends the ranks and the feeders, so its close waits up to 7 s for the other runs' outlets to sign off.
- **Attaching is a link in a directory,** not a message. No secret commands another run, nothing runs on the simulation's nodes, and it survives the loss of every keeper.
  It costs a run that is alone one look at a directory twice a second on each node, and at most 100 a second in all.

## Figures

[Performance](../docs/performance.md#several-runs-on-one-stream) has the current ones. No fault lowered `goodput_kept` below what four runs get with no fault at all, 0.959 to 0.972. One batch in a window is 0.014 of it.
One more run, with steps of 4 MB on four cores of a loaded machine, gave 0.90 and a `block_ratio` of 1.05. There one batch is 0.05.

`block_ratio` misses its target of 1.15 narrowly: a put took 1.97 to 2.16 ms alone, and 2.27 to 2.53 with four runs. With the first form of the benchmark it was 0.85, 0.90 and 0.96, since a put alone took 2.3 to 2.4 ms then.
The rank runs the same code and copies the same bytes either way. So I suspect the memory and caches that it shares with the trainers here, and those three runs were side by side on one machine.

A later probe had a machine of 32 cores to itself, and timed the copy inside each put: three runs, with windows of only 3 s.

| | Put, four runs over one | Its copy |
|---|---|---|
| On all cores | 0.99, 1.05, 0.99 | 0.97, 1.09, 1.10 |
| On ten | 1.00, 1.09, 1.11 | 0.98, 1.07, 1.05 |
| The ranks on cores of their own | 0.94, 1.13, 0.91 | 1.02, 1.11, 1.08 |

The copy is 1.2 ms of a put's 2.3, at 14 GB/s, and grows by at most 0.13 ms. Cores of their own do not spare the ranks that, which points to memory. No other design was tried.

## Wrong guesses

- I first had a run pass over every entry while it waited for its keepers after a feeder's death, as it may not read until it knows that the run has not closed. The first test on real
  processes killed both, and got an open range where every record could have been had. Now it writes off what its predecessor had read, which is safe either way, and reads on.
- A put that a run had passed over kept its slot for another run's sake, while its data went back to the rank. An heir would have sent those bytes. I found that by reading; the put is now marked.
- The first benchmark had batches of 64, and its "fast" runs used only 1,512 to 1,660 of the stream's 2,048 samples a second. It measured the time of a version on shared cores and one disk:
  0.925 to 0.939 with four runs and no fault at all, and a `goodput_kept` of 0.899, 0.934 and 0.950. With batches of 256, those runs use the whole stream, so a lost sample shows.

## What a second tester found

Real ranks noted every put, and each run's trainer checked every byte, while processes were killed and paused. The seeded test had seen none of these, since it plays neither `Outlets` nor the launchers.

| What happened | Why | Now |
|---|---|---|
| The first run trained on 282 samples of zeros, and its audit passed. Its stager had been paused for the stream's last 1.5 s. | The other run had finished with the ring and left. A ring that was no longer shared was wiped as soon as *any* run was done with it. | It is wiped when it holds no data, or every run is done. |
| A slow run lost its last samples as `lagged`, though the simulation had ended. | The ring of a rank that had gone was taken after 5 s, which is meant for ensembles. | Only once another rank has come since. |
| After `headrace stop` on the first run, the other had 56 samples `unaccounted`. | Its outlet signed off while its own run was open, with pairs still waiting for targets. | They are dropped as `run_ended`. |
| Pauses and kills of the feeder cost two healthy runs a sixth of their samples each, as `lagged`. | The grace counted from the put, so a backlog had none. | It counts from when another run finished with the entry. |
| An eighth run that started with the others was never fed, and a deleted run kept its place. | Places were counted only once keepers answered, and `detach` needs the directory. | A place is taken at the start, and attaching clears those of deleted runs. |
| A run whose launcher was killed was still linked when it got a simulation of its own. One whose first run was deleted and made again waited in vain. | Nothing looked. | The link is withdrawn; the stream ends as failed. |

The grace was tried once each way, side by side on a loaded machine: a ring of 2 MB, five pauses and three kills of the feeder. Before, the first run used 26,794 samples and lost 6,826 as `lagged` and 2,731 as `ring_full`.
After, it was 31,637, 1,012 and 4,105, of a stream 3% longer. So some of the loss only moves to the rank.

Fortran ranks, the ADIOS2 plugin and the bridge each gave both runs the same samples, in one run each with no faults.

## What was mended after that

| Fault | Options | Choice |
|---|---|---|
| Behind a slow feeder, healthy runs lost samples as `lagged` to each other. Each mixes its backlog, and so finishes other puts first. | Counting the grace only while the feeder is idle would cut a paused run too late. Comparing the bytes held fails with windows, which every run holds. Both on paper. | A run must also have over twice as much unsent as the one with least. In three played runs of 100 steps, `lagged` fell from 1,224 and 1,272 to 0, and `ring_full` rose from 0 to between 771 and 1,001. About 3,200 were sent either way: the gain is a true reason, not goodput. |
| What had ended before the attaching read `open`. | A feeder could tell, but forgets when it restarts. Reading the first run's ledger at each question ties the two for good. | The launcher reads the first run's endings once, for at most 3 s, and leaves them in a file. That left out the last seconds, so each feeder now adds its own last 1,024 when it first feeds the run. `status` reads the same files. |
| The marks lay outside `memory_mb`. | Always reserving 7 MB a ring would leave 128 ranks in 1 GB the least ring, with no run attached. | A rank counts the attached headers at each step. Pages that it had already touched go back only as idle ones do. |

My first rule for the first row made a healthy run the laggard: the stuck one had least to send, because it had just given way. Such a run is now no measure for the others.

That went too far. If a run stalled just after another had given way to it, only the stalled one was left as a measure, so it never lagged and kept the whole ring until it woke.
Two real runs that were paused in turn met this once in 18 pauses: the healthy one lost 21 steps in a row as `ring_full`. Now the exemption holds only against runs that have sent a block within 0.3 s, or were the last to send one.
A plain time limit on it would let a stuck run be the measure again, and comparing only the newer puts would have two runs on a slow feeder give way in turn; neither was built.
`test_a_run_that_stalls_just_after_another_gave_way_does_not_keep_the_ring` failed for each of its ten seeds.

## The outside check

Each attached run has its own nodes and records, and goes through the whole judge with the ranks' records (`check/cluster/attached.py`). `check/judge/several.py` has what holds between runs. Four runs were judged, with reduced mixes, on four crowded cores:

| Seed | Faults | Found |
|---|---|---|
| 13 | A paused run; kills and pauses inside attached runs | Nothing |
| 17 | A detach and a new run; a killed keeper | `lagged` with no fault, before the run's first stager was up. The reason was true, and the new rule wrong: a start now counts as a cause. |
| 33 | Six times one run killed, slow or cut off | Nothing. No ring filled far enough for any run to lag. |
| 37 | An ensemble; feeders killed while a run lags; cuts | **D5, F7 and L11:** 76 samples `lagged` and 31 `link_lost` with no fault. The first run lagged in the same 8 s, while another check and a test suite shared the cores. Its own leader logged that stager as silent in two rounds of those seconds, which took 1.9 and 2.8 s, and a link is cut after 0.3 s. So both reasons were true. L11 followed, as the loss came after the last `status` that it reads. The judge cannot see starved cores, and was not eased. |

## Seed 37 and silent links

**The cause.** The starved cores had been inferred, but the records held a measurement all along: each rank notes what the kernel says it waited for a core within each call.
In the 15 s of the losses that was 93 to 95% of the calls' time, and 84% over the whole run. So a thread that could run got a sixteenth of a core, and a stager of this mix uses a tenth. The check now prints this as `without_core`.

I then ran that mix with no faults on two cores, crowded them in three spells, and sampled each stager's `schedstat`. Each row is one run:

| Crowding | The attached stager's longest silence; of it, waiting for a core | `lagged` | `link_lost` |
|---|---|---|---|
| 40 busy loops, each with a scheduling group of its own | 2.14 s; 2.00 | 0 | 0 |
| 50 in the check's own group | 0.30; 0.25 | 0 | 0 |
| 16, with that stager at a niceness of 10, and no ensemble | 0.93; 0.89, in the first 77 s | 7,470 | 199, in 11 cuts |
| The same, with no link cut | 2.09; 1.68 | 3,208 | 0 |

I had guessed that crowding alone would do it. It does not while it slows both runs and the ranks alike: one stager must fare worse than the other. The silences are waits for a core, not for a disk or a lock.
The fall in `lagged` is no gain of the change, since the machine's other load differed.

**What was ours.** The cut. A stager that was 0.3 s late lost all that was on its link, also of rings with room to spare, where a run alone would have lost nothing. At times the kernel already had every byte, so nothing pinned the ring at all.

| Option | |
|---|---|
| A longer patience | The others' ring fills meanwhile. On paper. |
| Copy every block as it is sent | A copy for each run, on the feeder's one thread. On paper. |
| **When a run loses its claim, its link copies what the kernel has not taken, and stays open** | At most a window of 4 MB and a block for each link, and only for a laggard. It needs no timer. |

So a put's data now goes back when no link reads it any more, and its slots when its last row is durable. The feeder is on record as the holder from the start, so its death in between is an ordinary loss.
Five pauses of 3 s of an attached stager, on rings of 2 s, gave 7 `link_lost` before, and none after, with TLS or without. `lagged` was 2,670 to 2,740 in all three runs, and the first run lost nothing.

**What stays.** `lagged` is true of a run that has had no core for as long as half the ring lasts, which was about 1.5 s of the check's 8 MB. D5 can still report that on crowded cores, and was not eased.
A laggard could be left all the ring but two steps, for twice the time. That was not built: the feeder does not know the limit that a rank has set itself, and a wrong guess would cost the other runs.

**Since then** a laggard's samples are copied out of the ring, and the rings of members that have gone are kept while memory lasts: see [lagging runs](lagging-runs.md).

## Alone on the machine

With ten cores for each of three runs, `block_ratio` was 1.151, 1.153 and 1.174. With all 32, at 1821a33c, it was 1.205, 1.017 and 0.974.
A put took 2.21, 2.25 and 2.43 ms with one run, and 2.66, 2.29 and 2.36 with four. In the 18 phases with a victim it took 2.02 to 2.49, so the one miss looks like noise.

## What a rank does more with four runs

**No instruction more.** A Python put ran 4,198 bytecodes with one run and with four, function for function. In C, by reading, only a loop over seven headers in `memory.c` knows of other runs, and it always runs.
The one real cost is first touches, when a slow run holds more of the ring than was reserved. That was 8 MB, once, in one of the twelve runs below; in the others, at most 0.04 faults a put.

`patches/put-probe.patch` has two probes. Their steps take turns with **another design:** the feeder under `SCHED_BATCH`, so that its longer turn never takes the core of the rank that rings it.
The first probe times one run for 7 s, four for 12, and one again, alone on 32 cores. The second runs three simulations at once on four crowded cores, with one run, one and four, so that all meet the same machine.
Each cell has the ratios of three runs' median puts, of 16 MB:

| | Python | C |
|---|---|---|
| Four over the one before | **1.31,** 1.13, 0.96 | 0.95, 1.00, 1.11 |
| The one after over the one before | 1.62, 1.52, 0.93 | 0.97, 0.70, 0.97 |
| Four over the mean of those two | 1.00, 0.90, 0.99 | 0.97, **1.18,** 1.12 |
| The same, with `SCHED_BATCH` | 1.12, 0.98, 1.05 | 1.05, **1.30,** 0.95 |
| At once, by the rank's processor time: four over one | 1.00, 0.99, 0.99 | 1.00, 1.01, 1.00 |
| The same, with `SCHED_BATCH` | 0.97, 0.99, 1.01 | 0.97, 1.01, 1.04 |
| At once: one over its twin | 0.97, 0.99, 0.98 | 1.02, 1.01, 1.01 |

So one run differs from itself by more than the target allows, though the window after begins only a second after three runs have exited. With four runs the median of the six is 1.00 to 1.06 by the clock, and nothing by processor time.
The Python copy alone took 1.3 to 1.8 ms with one run, which is 9 to 13 GB/s, and 1.6 to 1.7 with four. `block_ratio` compares two windows, so it will still miss at times.

`SCHED_BATCH` was not kept. It cut the bell's mean from between 0.08 and 0.39 ms to between 0.03 and 0.13, but as much with one run as with four, and left the median of 0.03 and the ratio as they were.
I had also guessed that one rank's put meets the fan-out of the other's. It made no steady difference whether it came 5 ms after that or 125.

## Not done

The simulator runs only one run. `tests/fanout/test_claims.py` plays several from a seed on real ranks and feeders, without their networks. The check never attaches a run a second time.
The feeder is one thread, so its runs share what it can send. `plan` takes all runs to be alike, and does not count that thread.
