# The exchange and its roofline

This follows [allreduce-speed](allreduce-speed.md) and [stripes](stripes.md). The design is in `core/native/tasks.py`, `transport/pump.py` and `transport/lending.py`.
Unless said, figures are from a virtual machine of 32 EPYC cores that ran nothing else, over loopback. Its host had other tenants, so two machines can differ by a third.

## The problem

A stager moved under 2 GB/s each way, however many cores it had. In `uneven`'s `heavy`, two thirds of the round's end was the stagers' sum.

`python -m benchmarks allreduce` gives two nodes 12 cores each, and 400 MB. It is timed from the last `step` until the last trainer reads the decided update's message.
Gloo and bare TCP have the same cores, and each first finds its best number of streams. That matters: on five cores with one connection Gloo took 260 ms, and here with 16 groups it takes 67.

## The roofline

A *pass* reads or writes the model's size once, on one node. A write through the cache counts once here, though the processor may read the line first.

| Passes, with two nodes | Bare TCP | Gloo | Before | Now |
|---|---|---|---|---|
| The trainer writes its gradient | | | 2 | 2 |
| Checksums of its slices | | | 1 | 0.5 |
| The sender's copy | 2 | 2 | 2 | 0 |
| The receiver's copy, hashed in the cache | 2 | 2 | 2 | 2 |
| The sum; its checksum | | 1.5 | 1.5; 0.5 | 1.5; 0 |
| **In all** | **4** | **5.5** | **9** | **6** |

A slice of 4 MB takes about 16 calls to receive, and 32 to lend. A program in C that only moves and hashes gave these rates, in both directions together, and these core-seconds for a GB, sending + receiving:

| Two runs each | 12 streams on 24 cores | 4 streams on 4 cores |
|---|---|---|
| `send` | 20.0, 16.9 GB/s; 0.45 + 0.40 | 8.5, 9.5; 0.21 + 0.20 |
| **`vmsplice` and `splice`** | **24.3, 27.2; 0.13 + 0.40** | **13.2, 13.1; 0.06 + 0.22** |
| And receiving into the cache, with stores that pass it by | 23.5, 25.1 | 10.8, 10.9 |
| And `SO_RCVLOWAT` of 1 MB, for fewer wakings | 19.8, 25.7 | 12.2, 12.6 |
| From an address that is not aligned | 26.4, 23.2 | 13.2, 12.8 |

So the bytes alone need 33 ms, which is half of Gloo's time. **Twice Gloo's rate would leave nothing for the sums, the trainer's write and the decision.** With those the limit is about 60 ms.
One thread of the trainer writes 400 MB in 50 ms, beside the exchange, and the decision takes 8.

## What was tried

The first changes kept Python's threads. Each figure is the median round of one run, on one machine.

| | ms | Core-seconds a GB, with the keepers |
|---|---|---|
| Before | 220 | 1.43 |
| Lending, the sum hashed as it is made, large pages for slices, no checksum of a slice that stays, eight stripes | 187 | 1.13 |
| Without lending | 191 | 1.30 |
| Without the second and the third | 201 | 1.27 |
| With four stripes, which was kept | 174 | 1.11 |
| Gloo; bare TCP | 67; 69 | 1.57; 1.26 |

Then the threads became native, and all the Python moved to the event loop. Old and new took turns, on other machines:

| | Before | Now | Target |
|---|---|---|---|
| A round, ms; the slowest of all 18 | 205, 209, 207; 217 | **141, 135, 150;** 164 | |
| Core-seconds a GB | 1.42, 1.40, 1.41 | 1.11, 1.06, 1.12 | |
| `gloo_ratio`, once (Gloo: 70 ms) | 0.34 | **0.50** | 2 |
| `tcp_share`, once (TCP: 62 ms) | 0.30 | **0.44** | 0.6 |
| `gloo_cpu_ratio`, once; with the trainers' time | 0.88 | 0.68; 0.83 | 1 |
| `heavy` on 16 cores, for 25 s and for 15 s: its share | 0.411, 0.368 | **0.537, 0.521** | |
| Its held-out loss | 0.35, 0.58 | 0.25, 0.46 | |
| From the last `step` until the last stager has the mean, ms | 219, 234 | 131, 106 | |
| Until the last trainer's next pass | 368, 363 | 247, 213 | |
| `step` at 1 M, once: a version; a stager's processor time, ms | 76.3; 31 | 76.9; 32 | |

The ratios before are to the peers that ran beside the new code. Gloo's processor time is that of its fastest setting. With two cores a node, on a busy machine, it needed only 0.72 core-seconds a GB, and we needed 1.2 to 1.9.

Eight nodes that share all 32 cores (`--crowded --mb 64 --trainers 8`) took 166 ms before, and 146 with the first changes. With native threads they took 111 at one stripe a link.
The only run of that with the default stripes took 216, but the host withheld cores during it, as it did in the one run with eight stripes (229 ms for two nodes).

## Why lending is safe

[An earlier try](allreduce-speed.md) answered each slice. Now a frame that goes the other way says how far its sender has read, and a timer does so if none goes within 0.1 s.
TCP's own acknowledgement will not do, since on one machine it comes while the receiver's queue still points at the sender's pages. `MSG_ZEROCOPY` copies on loopback, for that reason.

- **A link that breaks lets go of what it lent,** after a reset. A paused peer may then read bytes that have changed. They fail their checksum, and are not logged as corruption if the link was reset.
- **Such bytes could have landed on a finished mean.** Closing a link used to leave its reader a moment in which to empty the socket. That was harmless while a late slice had the same bits as the copy that replaced it.
  Now closing waits for the one call that may be under way, which never blocks, and no other follows.
- **That news is no progress.** A stager tells a slow peer from a silent one by the bytes that arrive, so these are not counted.
- Under TLS, without the native module, or where `vmsplice` is refused, slices are copied as before.

## Small slices

On 128 machines at 1 M, a stager sent and received about 780 slices of 32 KB a version. Those that go to one peer in one turn of the loop now share a write. That has a test, and **was not timed on machines.**

At 1 M on 8 nodes, a stager's 31 ms a version have no large part. By a sampling profile on five busy cores, sockets take 6.3, samples and batches 4.7, the trainer's messages 3.9 without their sends, assignments and statuses 4.5, and the sums 0.9.
Giving that model native threads too raised the stagers' time from 1.33 times the trainers' to 1.47 and 1.61, in one run each, so it has none.
**Nor is the exchange what that case loses.** In a trace, the last stager had the mean 6.4 ms after the last `step`. The swap in etcd ended at 9.8, the optimizer at 21.6, and the next pass began at 23.4.

## Wrong guesses

- **That passes over memory were the limit.** Taking three of nine away gained 15%, and ten of twelve cores stayed idle. Taking Python off the threads gained another fifth.
- **That a thread which blocks outside that lock costs it nothing.** The few lines of Python between two payloads took about 0.4 ms, by difference, where they take 0.02 with warm caches.
- **That a link had four stripes.** It doubled them only if a queue stood at a look, and a burst can be shorter than the 0.1 s between two. The rate is now taken over the time for which the kernel was busy.
- **That the outside check covered threads.** Its model was too small for them. One seed in twenty now has 9 MB.

## What stands in the way

**The cores still wait: a stager has under three of twelve busy.** From its first slice, the trainer has written all at 50 ms, the peer's slices are in at 100, the mean at 132, and it is delivered at 139.
The event loop computes for 74 to 87 ms of that, with no large line in its profile, and a stripe waits for it between two frames. Two cures were tried, once each, and neither helped:

| | ms a round | The loop's ms |
|---|---|---|
| As it is | 135 to 150 | 74 to 87 |
| Slices of 16 MB, for a quarter of the frames and tasks | 142 | 62 |
| `SCHED_BATCH` for the native threads, since on crowded cores starting a task took the loop 0.5 ms | 143 | 76 |

So frames are not most of the loop's time, and **what the rest is was not traced.** The trainer's 100 announcements and the statuses are the first suspects. Nor was it shown that the loop is what the stripes wait for.
Behind that stands the trainer's one thread, which writes at 8 GB/s. An int8 sum, and any link under TLS, still use Python's threads.

## libfabric

It was not begun, and nothing has run on RDMA. What is above changes its design. It should be a second kind of pump, and not a `Stripe` with Python threads, or the lock would limit it as it did TCP.
`LentFrames` already holds a sender's memory until the peer has read it. A receiver's needs the same until its completion, since `fi_cancel` is no fence, and a result's slice could then not be stored over a half-received one.
