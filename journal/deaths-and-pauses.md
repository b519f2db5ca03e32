# Deaths and pauses in a large grid

**Problem.** [Among 448 machines](where-the-time-goes.md), a killed leader stopped training for 3.2 s and a killed row for 4.5 (N85). A node that paused for 2 s in every 10, with two bad links, took a version from 2.3 times the limit to 3.1.
None of it had been traced. **Most was the wait until the leader was sure, and then its suspicion of sound stagers.** The second sum was the smaller part.

## How it was traced

The leader's plans, suspects and timings were logged in three places. Each had the heartbeats and other per-stager times of 448, or of 128 for the second.

| Name here | What ran | A usual version |
|---|---|---|
| Real | 45 real stagers and trainers in rows of 15, with tiny samples, on ten cores | 0.6 s |
| Starved | 24 or 40 real ones with real samples, on four cores. With 24, the code before had gaps like those of the machines: 2.8 to 3.4 s for a pause, 2.8 for the leader and 5.3 for a row. | 1.2 to 1.6 s |
| Modelled | `tests.simulator.capped` with 72 nodes | 0.56 s; 0.9 with stolen time |

## What the traces showed

| Cause | Seen | Change |
|---|---|---|
| Heartbeats are skipped until a version is a quarter late, and the patience begins only then. It is four times a usual answer: 0.1 to 0.9 s on real processes, and 1.8 s when starved. | A pause cost 1 s where the second sum took 0.18. Starved, it was simply waited out. | *Mute owners,* below |
| A killed process closes its sockets, and nobody took notice | A dead row took as long to find as a paused one | Above 64 stagers, one that hangs up is suspected until its next status. So is a row to which the leader has lost every answering link. |
| One pause makes a large grid alert for 6 s. Pulses were then 12 to 50 ms apart, and a sound stager in mid-sum misses two. | After a row's death, a round dropped three plans and counted 23 of 30 sound trainers | Pulses are no closer than twice the slowest usual answer, and there are none if that is over a tenth of a round |
| A stager that restarted while the plan still needed its namesake joined beside it | Starved: three rows became four, and then three again, in a round of 3.9 s | It waits until the plan can do without the silent one |
| Standbys allowed eight times their recurring delay, even for a leader that had hung up | Starved: delays of 0.13 to 0.3 s, so waits of up to 1.6 s more | Not after a hang-up |
| In a term's first round a second sum is guessed to take 2 ms, so each silent stager drops a plan | Only on the machines: up to 30 plans | With 24 partial sums or more, a plan stands for 20 ms after one failure, and twice as long after each more. A scripted round of 30 silences then has at most six plans. **It has not been seen to matter in a run.** |

### Mute owners

At the close the leader used to make a new plan without a paused node's gradient, and leave it its slices. That sum could never end.
To *suspect* a stager takes its gradient, its samples and its copy of the mean, so it needs the patience. To *relieve* it takes only its slices, so a far weaker sign will do, and a second sum is being paid for anyway.
A stager that runs reports a slip as soon as its trainer is late. So one whose gradient falls due without a word is mute, as is one that has no gradient in the plan and has left a heartbeat unanswered for the round's grace.

## What it gains

**Real,** three runs of each in turn, with all changes but that for the standbys. Each is the longest gap in ms, of the four that followed the fault. A usual one was 630 before and 610 after.

| Fault | Before | After | By |
|---|---|---|---|
| A node pauses for 2 s, 12 times: mean (least to most) | 1,136 (717 to 1,441) | 844 (610 to 1,158) | mute owners, and pulses |
| A node is killed | 1,212; 1,165; 1,141 | 867; 604; 624 | hang-ups |
| A row is killed, one process after another | 1,132; 774; 1,101 | 1,052; 694; 694 | hang-ups |
| The leader is killed | 992; 1,069; 764 | 684; 693; 770 | nothing: it depends on the moment |

**Modelled,** in calm, by when in a round of 565 ms the fault comes. One seed. Only mute owners bear on the first row, and only hang-ups on the others.

| The gap, ms: before; after | At 10 ms | 150 | 300 | 450 | 530, once it has sealed |
|---|---|---|---|---|---|
| A pause | 658; 617 | 656; 621 | 986; 633 | 983; 635 | **983; 984** |
| A node is killed | 657; 565 | 658; 564 | 982; 565 | 983; 564 | not run; 592 |
| A row is killed | 564; 564 | 608; 564 | 637; 564 | 637; 611 | 978; 651 |

**Starved,** with 40 stagers, one run of each with seven kills: the next keeper led after 0.59 to 1.29 s (mean 0.97), and with the standbys' change after 0.46 to 0.72 (mean 0.59).

**Modelled with stolen time and no other fault,** over 20 versions of eight seeds. This is where a wrong guess would cost.

| | Pace over the new code's: mean (least to most) | Plans dropped for other causes than a mute owner | Gradients that counted |
|---|---|---|---|
| The new code | | 2.8 | 0.933 |
| Without mute owners | 1.00 (0.94 to 1.08) | 2.6 | 0.933 |
| Without those, and with the old pulses | 0.98 (0.93 to 1.03) | 4.9 | 0.930 |
| Every owner whose gradient is left out is taken for mute | 1.00 (0.99 to 1.04) | 2.6 | 0.930 |

So mute owners neither gain nor lose there. The new pulses nearly halve the dropped plans, and their 2% of pace is within the seeds' noise.
The frozen cases of 512 and 2,048 were not run again. They have quick answers, so they should keep their pulses, a little further apart.

## What lost

- **A relay's word, or a hang-up, only ends the skipping of heartbeats,** with slow pulses for 30 s after each pause. It ended the false suspicions. But the patience still had to pass, and two pauses on real processes cost 1.0 and 0.85 s. The pulses also cost messages in every round.
- **A new leader begins with more patience.** Not built: in seven starved takeovers, none dropped a plan.

## Wrong guesses

- That a row's death was slow because of the second sum, or of its thin successor. It was the patience, and the layouts.
- That pulses, which find a pause sooner, could only help. They had been timed in the simulator, where a stager is never busy.
- That a relieved stager owns nothing. It does if all its row is relieved, and the first version of the rule then found it mute without end. `test_bad_networks.py` caught that.

## What is left

- **A node that pauses after it has sealed** still costs a late heartbeat, the patience and a second sum. Its gradient is in the plan, so only suspicion can take it out. A paused first relay hides its whole row until a heartbeat.
- **A paused leader on a busy machine (N86)** still waits for eight times the recurring delay. A shorter wait would replace [sound leaders](bugs/bug-k81-slow-leader-is-replaced-at-once.md) there.
- A round that is decided in the very survey that closes it times the sum's end as 0. That caps the cost of a second sum at twice the first guess for a few rounds: 4 ms, for 70 to 200. We saw no harm from it.
- A row with fewer than half of its owners gives every column a single root (`Routes`). With a quarter of 448 relieved at random, about one layout in three has such a row [reasoned]. Mute owners never thin a row, but slow ones can.
