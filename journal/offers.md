# A row's offer

**Problem.** After [the leader's work was reordered](leaders-order.md), the time from a version's last gradient until every row is told was 12 ms with 8 stagers and 70 with 2,048. The target is three times the first.
The leader's thread was 0.69 busy, against 0.5. Up to 64 stagers, relays passed every status on, so no small run tried the code that a large one uses.

**The rule.** A row's first relay makes one *offer*, at every size. It has the row's announced partial sums, and a *roster* of the sealed ones.
The relay has added up the samples and losses, pooled the measures, and packed the roster as etcd will hold it. The leader takes an offer whole, and a version holds the rosters' bytes.
They are folded into the books after the rows are told, by this leader or the next.

`tests/model/Offers.tla` came first. TLC finds no violation with two members and two terms, and finds one for each of six guards when it is removed.

## Where this left the first design

| The first design | What was built | Why |
|---|---|---|
| An offer has an id, and is announced, sealed or withdrawn as one. Plans name offers. | Plans still name partial sums. A row's offer is sealed when its part of the plan is. | One paused node would withdraw its row's 32 gradients, or the relay would need its own copy of the rules for strikes, extensions and heavy batches. An attempt and a row already name one set for all time. |
| Rosters go ahead in a segment, and the version names them | The version holds them, compressed: 54 KB for 132. Only receipts go ahead. | A loss is known only at the seal. And a new leader must fold the last rosters before its first assignment, while it reads no files. A second key in etcd, written ahead, would save about 3 ms more [reasoned], for two more guards. |
| Rosters are filed unopened | Each is opened as it arrives, in C: 23 µs a row when warm, and about 70 in the run | Every later leader must open what etcd holds, so one senseless roster would end the run for good. The books then need not open it again. |
| Statuses come once a second | They go beside each offer as bytes, and are read at up to 1,600 a second | The leader needs them to make an offer itself when two relays overlap, and slow nodes are judged by the transits of the round's end. |

So segments and the ledger's fold are unchanged. Only the value that etcd has for a version is new, and one from an earlier release still opens.

## What it gains

`patches/offers-probe.patch` (with `git apply -p0`) times the leader of `tail`'s puppets from inside. These are medians over 20 s at 2,048 stagers and 8,192 feeders, on 32 cores, each from one run.

| ms | [Before](leaders-order.md#what-each-gains) | Offers and rosters |
|---|---|---|
| From the last seal to the close | 33 | 27 |
| To the proposal | 6.0 | 2.4 |
| Encoding and sending the swap | 4.0 | 1.7 |
| etcd | 16 | 8.7 |
| Telling the rows | 7.1 | 6.9 |
| **The tail** | **72** | **52** |
| Reports for a version | | 296 |
| The thread, over its worst five seconds | 0.69 | 0.59 |

The second step was to send fewer reports. Word of a result now waits until its row is sealed, and shares that report. Its holder's status no longer goes unpacked.
Statuses with news only of sums, and event batches, wait up to a heartbeat for a report that is going anyway.

**The targets at 2,048 have not been shown.** The frozen `tail` ran once, before the wait of event batches was mended (see below). That machine was not quiet: its cores waited 80 s in all for their host.

| | 8 | 512 | 2,048 |
|---|---|---|---|
| The tail, ms | 14.1 | 25.3 | 59.5 |
| Over that at 8 (targets 2.5; 3) | | 1.79 | **4.22** |
| The busiest thread (0.5) | 0.21 | 0.48 | **0.67** |
| A takeover, s (1.2; 1.5) | 0.43 | 0.75 | 1.31 |

With that mend it ran once more, on a quiet machine, at 8dd01982. The tails were 13.1, 21.2 and 44.0 ms, so the ratios are 1.62 and **3.35**. The thread was 0.19, 0.39 and **0.51** busy, and takeovers took 0.73 and 1.23 s.

`step` at 1 M ran three times in turn with the code before. Its median version took 76.9, 91.8 and 75.5 ms, against 81.5, 79.7 and 89.6. The slowest of each met the host's load.

## What stands in the way

The target leaves about 40 ms at 2,048. In the first step's run, etcd and telling took 16, the proposal and the swap 4, and reading the rows' reports the rest.
A timeline on five busy cores shows one report a row at the seal, as meant. Each still has 21 KB, of which 15 are packed statuses, and takes three reads.
The next thing to try is a seal without them. The judging of slow nodes would then have to wait for their statuses, after the decision.

The leader's thread, in ms a second, from a profile of the first step (583 in all):

| | |
|---|---|
| Feeders' reports: decoding, filing, metrics and steering | about 140 |
| Statuses: unpacking, hearing and judging | about 100 |
| Assignments, with the first word of a version | 70 |
| Surveys | 50 |
| Segments, of which packing the log state is 20 | 35 |
| Taking offers | 25 |

Offers touch only the fourth and the last. For the rest, feeders' relays would have to add their reports up as rows' relays now do, and judge their own rows' transits.
Since that profile, a heartbeat no longer unpacks statuses that were read a moment before, and a run that files receipts ahead files no further segment by the clock. Neither was timed by itself.

## The forks on the grid's size

These are gone: whether relays pack their rows, how long a reading of the statuses stands, whether news waits for more, whether a replaced timer or a published segment causes a survey, how long a choice of relays stands, the wait for a new leader's calls, and the pace of admissions.
Each is now one rule, in which a time is in proportion to the number of stagers.

Packing small rows needed one more witness. A lone trainer's repeat of its step changes no digest, so its vote would have waited for the next heartbeat.

These stay, all in the failure detector (`protocol/run/membership.py`): skipped heartbeats, the two measures of patience, and which silent rows are lent a relay.
With the large grid's rules, a small run would notice a pause up to six heartbeats later, and one hiccup of eight stagers would lengthen its patience for a minute [reasoned]. The simulator runs them from five stagers up.
A relay also still tells of two results among 12 rows or fewer, and of one among more.

## Wrong guesses

- That the passes over members were the tail. With them gone, the leader still took 49 ms to read 124 reports. Decoding one takes 23 µs when warm, but between system calls each cost 0.4 ms. The number of messages mattered more than their size.
- That word of a result should go at once. Nothing can be decided before the row is sealed, so it only stood in the way of the seals.
- That half a heartbeat was a good wait for event batches. At 2,048 they then came, 64 reports of them, just as the rows were sealed, and took back what the second step had gained.

## Found on the way

The new timing showed an old fault. A sample of a [fatal put](bad-samples.md) that had failed its trial could be tried again, which cost a sixth trainer and showed nothing. Untried samples now come first.

Three simulator tests then failed. The first guess, that the leader no longer saw slow transits, was right for one.

| What was seen | The cause | The mend |
|---|---|---|
| A node with a thin link out was relieved, and never sidelined | New with the second step. Its slice is the last to arrive, so the status that has the 33 ms transit has news only of sums. That waited at the relay, word of the result overtook it, and the next round's status replaced it. The leader saw the transit in 8 rounds of 8 before the relief, in the first after it, and in none of the next 50. | A new transit of over 3% of the stager's compute time, the allowance in `slow_nodes.py`, does not wait, and word of a result goes with it. |
| Seed 800001 made no version for 10 s | Old. All trainers asked to leave. Their commit and their answers each begin at a heartbeat, and heartbeats of 0.97 s were being skipped: the next two came after 4.3 and 6.8 s. | None is skipped while a trainer asks to leave. With that alone, the seed recovers in 2.7 s. |
| A lossy node's healthy peer owned nothing | Old. One slice was lost twice and took 0.6 s. At 0.57 s the link was taken for broken, which relieves both ends for 200 rounds. | If one end is then sidelined for late slices, the other is let off. That alone mends the run that failed. |

Where slices usually take over 3% of the compute time, rows now send about as many reports as in the first step [reasoned]. That was not timed.
Sending transits with word of a result was considered. It would add no report, but show only the holders' links.
One thing was seen and left: after an outage, skipping takes the whole outage for the gap between versions, so up to six heartbeats are still skipped when the next version is late (N235). That has [since been mended](bugs/bug-n235-standstill-is-taken-for-the-usual-gap.md).

The new timing also moved two tests of `tests/simulator/test_fair_over_time.py` out of their bounds. Both showed older faults: see [a mild overload](mild-overload.md).
