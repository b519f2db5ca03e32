# The keepers' votes

**Every version is still decided by a swap in etcd.** Votes made a version of 1 M parameters 6.5% shorter, and 32% with slow syncs. But they can break promises when a majority of keepers restart, and a design with no votes was as fast. That one is unsafe too, and the one safe design gained nothing.
The code of all five designs, the model and the race are in `patches/keepers-votes.patch`, against 05fb3a0e. Never run it on data that matters.

## The problem, and the roofline

[One trace](one-pass.md) had the swap at 7.6% of a version at 1 M, and 0.8% at 25 M. Votes are consensus of our own. So they were to replace the swap only if they gained 5% on a frozen workload, over the best cheaper design, and passed all the same checks.

A swap of 3 KB among three idle members, on 32 idle cores of an AMD EPYC. Each figure is the median of one run, in ms:

| | Three runs |
|---|---|
| As it is | 3.95, 3.91, 3.94 |
| With etcd's database written every 5 s, and `GOGC=400` | 4.16, 4.16, 4.58 |
| With that, a plain put on the leading member's Unix socket: no TLS and no doorman for the caller | 3.16, 3.13, 3.13 |
| A local read there, which needs neither a peer nor a disk | 1.42, 1.60, 1.46 |
| One sync | 0.22, 0.17, 0.19 |

The floor is one round trip between keepers and a sync, about 1.1 ms. **We had guessed that the sync was the cost. It is a twentieth.** A third is spent getting into etcd and out again. The rest was not traced further: a swap passes through a doorman four times.

## The designs

Three of them rest on a *note*: a swap that writes the version which the leader expects, with its partial sums and their receipts, but without the mean's digest or the losses. The same swap files the version before, so there is still about one swap a round.
A stager *forecasts* a partial sum when it announces it, by taking each trainer to use all of its oldest batch. A round that does not end as noted is decided by a swap, as today.

| Design | The note is written | The version is decided by | A new leader that finds an open note |
|---|---|---|---|
| `swap` | | a swap | |
| `tuned` | | a swap, with the second and third rows above. The leader's member leads etcd, and other swaps keep out of a version's way. | |
| `early` | once all are sealed, while the mean travels | the leader, once the note is in | files it |
| `alone` | from forecasts, during the backward pass | the same | files it |
| `votes` | the same | a majority of keepers, from memory | files what a keeper voted for; drops the note if a majority know that they did not vote; and else files it |

The first plan had each keeper sync its own notes and promises, which needs its own defence against old, empty and damaged disks. Here etcd holds the notes, a term is a promise, and a keeper that starts reads etcd before it votes.
It speaks only of notes that came after that read. So nothing new is on any disk, and [etcd's defences](etcd.md) cover it all. The price is that a paused leader still stops the rounds.

## The race

`python -m benchmarks.deciding`, in the patch, on that machine. The designs ran in turn, three times. Every mean was checked from the weights.

| `step`, `general_1m` | ms a version | Median | Gain | From proposal to decision, median ms | Decided from memory |
|---|---|---|---|---|---|
| `swap` | 77.2, 73.0, 74.0 | 74.0 | | 4.2 to 4.6 | |
| `tuned` | 73.2, 74.7, 74.5 | 74.5 | none | 5.0 to 5.4 | |
| `early` | 70.9, 73.0, 73.7 | 73.0 | 1.4%, within the noise | 3.4 to 3.9 | 70% |
| `votes` | 68.7, 69.2, 69.3 | 69.2 | **6.5%** | 0.9 to 1.0 | all |
| `alone` | 67.5, 68.9, 68.4 | 68.4 | **7.6%** | 0.2 to 0.3 | all |
| Syncs of 20 ms: `swap` | 100.3, 100.9, 101.5 | 100.9 | | 28 | |
| Syncs of 20 ms: `votes` | 68.1, 69.8, 69.0 | 69.0 | **32%** | 0.9 to 1.0 | all |

- **The gain is the forecast's, and not the votes'.** They cost 0.7 ms over `alone`. Votes that went straight to the stagers would take as many hops as `alone` does, so they were not built.
- **`early` hides only about 1 ms.** We had expected 3, from the trace. In 30% of its rounds no note was used, presumably because the leader heard of the last seal and of the mean together.
- **`tuned` was a wrong guess.** Its four changes were raced only together, so it is not known which one lost what the socket gained.
- The keepers used 46 to 55 ms of processor time a version in every design.

**The frozen `goodput` was not run.** In its place, `small.toml` ran for 10 s with three keepers, on three cores of a loaded machine, and the leader was paused once for 2 s. The last two designs ran in turn, and `swap` afterwards. The benchmark's checks of the promises held in all nine runs.

| With the leader paused | MB/s | The longest version, ms |
|---|---|---|
| `swap` | 2.31, 2.37, 2.29 | 417, 352, 466 |
| `votes` | 2.20, 2.16, 2.21 | 541, 506, 384 |
| `alone` | **1.38,** 2.17, 2.34 | **3,948,** 439, 485 |

So where cores were short the votes gained nothing, and may have lost 5%. They miss the aim that a paused keeper adds only 30 ms. The long version under `alone` is what a note that is filed blind would cost (below), but its logs were not kept.
A paused standby was not timed.

## The model

`tests/model/Votes.tla`, in the patch, was written first. It has notes, ballots, takeovers, the swap for a round with no note, and verdicts. A keeper's restart loses everything, so it stands for a damaged disk too.

| Instance | Result |
|---|---|
| Three keepers, a takeover, and three restarts | Safe in all 228,009 states |
| Two versions; two notes; three terms | Each safe in all states |
| Each of 11 guards removed | I1 or I5 breaks |
| Five keepers; and two versions with three terms and three restarts | Not finished: no violation in 6 and 10 million states |

Two of those guards are outside Paxos, and a model of ballots alone has neither. No gradient may be called missed, nor its stager dead, while a note names it. And a note must be dropped in etcd, or a third leader files it.

## What does not pass

**A note that is filed blind is not a version.** The model is safe because it takes a set for the whole value. The real value also has a digest, and claims that each gradient was submitted. When no majority remembers, the new leader must file the note, since somebody may have applied it. Then:

1. If it was never voted on, the ledger lists gradients that may never have been given, and counts their samples (I7).
2. If it was, trainers hold a decision with a digest, and the ledger has another without (P3).
3. Either way, no stager can deliver that mean unless it heard the old leader. If none did, the run restores a checkpoint. Today a restart of all keepers undoes nothing.

| Check, with `votes` | Result |
|---|---|
| Simulator, seeds 920000 to 920099 | **6 fail,** four in the first way and two in the second. They are exactly those in which a note was filed blind. Votes decided 3,845 of 5,471 versions, in 182 terms. |
| `tests/protocol` | **29 of the first 520 fail,** and the last fifth was not run. Among them are six of `test_orphaned_gradient.py`, two of `test_replaced_leader.py` and one of `test_paused_owner.py`. Some stories expect a version to wait for its swap, but none was traced. |
| `tests/etcd`, with its cold starts and damaged disks | All 128 pass. They test etcd's members, and no ballot. |

The simulator's judges had to learn of votes (`tests/simulator/tally.py`), and nobody else has checked that change. A seventh seed failed until they allowed for a swap that carries two versions.
`alone` files a note blind at every takeover that finds one, and `early` at those after the seal. Neither was put through the simulator, as each fails by its design.

**Not covered:**

- The mutants, the disk sweep, chaos and the outside check were not run. The new guards have no stories, and docs/protocol.md does not describe them.
- Receipts of over 32 KB get no note, so a large run, where the leader's time matters most, gains nothing. Nor does a run with one keeper.
- A forecast is wrong after a load of a snapshot, and for a loop that uses part of a batch.
- etcd is up to a version behind, so a reader of a crashed run does not see the last version. Old releases would ignore a note.
- The new messages have no bounds.

## What would make it whole

1. **Ask the stagers before filing blind.** One that the note names, and that has not sealed by the new term, proves that nothing was decided. One that heard the decision can show it. That settles most restarts of keepers, and it needs no votes, so try it with `alone` first.
2. **A new kind of version, for a crash of everything:** a number that is given up, which lists no gradients and whose samples are `rolled_back`, followed by a restore. Its trainers can be told neither that they counted nor that they missed. That changes P5, the ledger's format, the audit and the outside check.

That is worth its cost where etcd's disk syncs slowly and versions are short. On a local disk it buys 5 ms a version.
