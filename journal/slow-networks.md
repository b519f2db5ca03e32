# Lossy and thin networks

With 5% loss on every link one trainer ended up training alone, and on thin links the active keeper was replaced twice with no fault
on it ([bad-links](bad-links.md)). `python -m benchmarks networks` sets up both on real processes. The simulator now has loss, as TCP's
timeouts, and links on which a payload takes time. It has no shared queues, and its etcd loses nothing.

## Why

- **A slow link looked like a cut.** An attempt was given up after 0.5 s with no whole slice. One lost packet costs 0.2 s, two in a row 0.6 s,
  and a slice can be 4 MB. Each time more stagers were left out.
- **Being left out fed on itself.** The fewer take part, the sooner versions come, and the rest must keep pace to return.
- **A standby forgot what it knew.** Its patience came from the active keeper's gaps, and was reset at each takeover. So one needless takeover prepared the next.
- **Control messages stood behind bulk.** Behind a router's queue at 20 Mbit/s, one transfer of 6 MB held small messages up for longer than a standby waits.

## What was changed

| Mechanism | Where |
|---|---|
| The limit on a standstill is learnt from those that ended by themselves, and bytes arriving across the grid count as progress | `protocol/round/stalls.py` |
| The leader waits for a majority that is catching up, and for stagers still receiving a slow mean | `protocol/round/pacing.py` |
| A pulse carries its sender's time, so the network's delay is told from a pause, and is remembered across terms | `keeper/peers.py` |
| A socket that builds a standing queue is capped until that drains | `wire/rate_caps.py` |
| TCP's least timeout is 20 ms, on Linux 6.15 and later | `wire/sockets.py` |

Real processes: six stagers, a model of 4 MB, 15 s of each, one run, and no promise broken. The machine was shared: 37 to 68% busy before, and 85 to 90% after.

| Before, after | Samples/s | Longest gap, s | Takeovers | Attempts given up as stalled |
|---|---|---|---|---|
| Calm | 590, 488 | 0.13, 0.18 | 0, 0 | 0, 0 |
| 5% loss on every link | 12, 37 | 3.7, 2.3 | 3, 0 | 3, 0 |
| Every link at 50 Mbit/s | 6, 19 | 3.2, 2.7 | 0, 0 | 0, 0 |
| The keepers' links at 20 Mbit/s | 123, 280 | 4.7, 0.54 | 0, 0 | 0, 0 |

In those 15 s, loss did not leave one trainer alone, and the takeovers came with loss and not with thin links. The calm figures were not taken under equal load.

Simulated: six stagers, five seeds, 30 s each.

| | Before | After |
|---|---|---|
| Every link needs 5 s for the model: trainers in a version | 1.0 | 4.5 to 5.4 |
| The same: versions | 354 to 466 | 4 to 6 |
| Only one stager's links do: versions | 434 to 475 | 471 to 506 |
| 5% loss: takeovers | 4, 1, 6, 4, 7 | 1, 0, 0, 0, 0 |
| The same: versions | 30 to 34 | 29 to 39 |

The second row is the price. On so thin a network one trainer alone makes far more progress than six together, and the system now keeps the six.
Simulated loss alone never left one trainer by itself, since it does not lower a link's rate as real loss does.

Real sockets behind that router's queue, on a busy machine, without and with link threads:

| | No caps | Caps |
|---|---|---|
| A small message's delay: median, s | 0.68, 0.53 | 0.05, 0.08 |
| The same: worst, s | 1.13, 0.61 | 0.27, 0.19 |
| The transfer, s | 2.66, 2.65 | 2.69, 2.65 |

## Wrong guesses, and options not taken

- Learning from every standstill let one thin link set everybody's pace: 6 to 11 versions, against about 270. Standstills that one stager explains are now ignored.
- Counting bytes from any peer hid a slow stager behind its fast neighbours. Only bytes across a gap count.
- A queue on the sender's own interface showed almost nothing, since TCP keeps that one short by itself. The test needs a router.
- Taking the roster's patience from the worst answers would make every pause raise the cost of the next. It is unchanged.
- Marking packets by priority needs the switches' help, and a fixed send buffer would slow a fast network for good.

## The caps slowed a fast network

They were meant never to act on one, and were not tried on one. On 16 machines at 800 Mbit/s with 25 M parameters, a version then took 4.3 to 5.0 s where it had taken 3.7 to 3.8.
We first blamed other work on the same hosts, but a run with that work gone still took 4.3. Many sockets share such a link, so presumably each saw a queue, was capped at its own share, and could not take up
what another left. A host whose sockets together have lately sent over 25 MB/s now caps none, and the version is back at 3.75 s. The price is that a host with a fast rack and a thin uplink has no protection.

## What is left

- The first long delay still looks like a pause, so one takeover can happen. A transfer's first burst comes before its cap.
- etcd's own sockets keep the 0.2 s timeout, and its election timeout is 0.2 s.
- With loss, the usual version holds only about four of six trainers.
- A standby takes a busy machine's delays for the network's, and waits eight times as long. That is probably why a paused keeper cost up to 1.7 s in `straggler` beside other work, against 0.6 before.
