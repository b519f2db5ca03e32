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

Then the threads became native, and all the Python moved to the event loop. On a second machine that took 140 ms with four stripes.
Eight stripes took 229, and slices of 16 MB with eight took 162, but in those two runs the host withheld cores, so they show little.

| `heavy` on 16 cores, for 25 s, once each | Before | Now |
|---|---|---|
| Share of the ceiling; held-out loss | 0.411; 0.35 | 0.537; 0.25 |
| From the last `step` until the last stager has the mean, ms | 219 | 131 |
| Until the last trainer's next pass | 368 | 247 |

Eight nodes that share all 32 cores (`--crowded --mb 64 --trainers 8`) took 166 ms before, and 146 with the first changes. On the second machine, native threads took 111 with one stripe a link, and 216 with up to four while the host withheld cores.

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

- **That passes over memory were the limit.** Taking three of nine away gained 15%, and ten of twelve cores stayed idle. The interpreter's lock was the limit.
- **That a thread which blocks outside that lock costs it nothing.** The few lines of Python between two payloads took about 0.4 ms, by difference, where they take 0.02 with warm caches.
- **That a link had four stripes.** It doubled them only if a queue stood at a look, and a burst can be shorter than the 0.1 s between two. The rate is now taken over the time for which the kernel was busy.
- **That the outside check covered threads.** Its model was too small for them. One seed in twenty now has 9 MB.

## What stands in the way

**The event loop.** In a round of 140 ms it computes for 67 to 80, and a node has about three cores busy. It handles 400 events and starts 300 tasks, at about 0.15 ms each, and a stripe waits for it between two frames.
A profile of it has no large line. Two ways are open, and neither was timed fairly:

- Slices of 16 MB for a model that has many for each root would leave a quarter of the events. They would also coarsen what a thin link, a pause and two cards can divide.
- On crowded cores, starting a task took the loop 0.5 ms, probably since the woken thread took the loop's own core. `SCHED_BATCH` would stop that, but could make a task wait for a trainer's time slice.

After that comes the trainer's one thread, which writes its gradient at 8 GB/s. An int8 sum, and any link under TLS, still use Python's threads.

## libfabric

It was not begun, and nothing has run on RDMA. What is above changes its design. It should be a second kind of pump, and not a `Stripe` with Python threads, or the lock would limit it as it did TCP.
`Loans` already holds a sender's memory until the peer has read it. A receiver's needs the same until its completion, since `fi_cancel` is no fence, and a result's slice could then not be stored over a half-received one.
