# The leader under 2,048 stagers and 8,192 feeders

**Problem.** Nobody had driven the real leader at that size. The aim was no thread over half busy at 10 versions a second, and at most 256 sockets, also at a start, a change of leader and the death of a row.

`python -m benchmarks control` runs three real keepers with etcd, and puppets on the real relay trees. **The aim is missed by far,** though [the full size now starts and runs](#why-the-start-never-ended).

These are single runs on 32 quiet cores. The two commits also differ by other work on the round.

| Stagers; feeders | Commit | The start, s | Versions a second: just after it; later | The leader's ms a version, likewise | Busiest thread | Most sockets |
|---|---|---|---|---|---|---|
| 512; 4,096 | d1389dd7, before | 33, with six terms | 4.3 | 205 | 0.94 | 177 |
| | 55f43d67 | 15 | 5.7; 7.0 | 150; 123 | **0.91** | 181 |
| 2,048; 8,192 | 55f43d67 | **Not over in 60,** with 21 terms | | | | |

In the second run, all were back 5 s after the leader's death, and the keeper had 158 sockets then. With a row dead, 6.2 versions came a second. A whole row, with both relays, took at most 0.2 of a core, and etcd's busiest thread 0.04.

**At full size the keepers keep replacing their leader.** When the third run gave up, 94 versions had been made, but only 1,690 stagers and 49 feeders were being heard. We did not trace which rule replaced it.
Twelve processes played each role, so the puppets' own delays may have a part.

## What it showed, and what was changed

The profiles are from 512 stagers on four cores that other work shared, so only their shares mean anything. The changes were not timed one by one.

| Seen | Change |
|---|---|
| Every newcomer made a layout. Arranging took 15% of the leader in a start, and each layout moved relays, who had to dial their rows. | Above 64 stagers, newcomers are admitted together. They wait unrecorded, so a leader that dies leaves no member without a place. |
| In a start, each new leader was found slow within two seconds and replaced, and all nodes then joined again. | A leader says how late the run's size may make it. The price: from about 300 stagers, a leader whose process is throttled is no longer replaced for that. |
| Handshakes that the leader began took 16 to 19% of it, with nothing wrong. Each segment went to each other keeper on a new link. | That link stays open, and the handshakes left the profile. Runs of every size gain by this. |
| Each row's report brought a survey of the whole grid, and so did each tick: 12%. | Surveys are at least 10 µs a stager apart, and the ticks' 40 µs. Their share did not fall on those slow cores, where reports were spread out anyway. |
| Each stager sent event batches four times a second, which is 8,192 messages at full size. | All together send 1,024. The price: at 2,048 stagers their rows are up to 2 s on the way, not 0.25. |
| To a leader that is behind, all stagers look silent, and it dialled them in turn. | A trial lasts at least 2 s from 512 stagers on. |

**Wrong guess.** We blamed the choice of relays for the handshakes in calm, and slowed its trials first. That changed nothing in the profile.

**The profile is now flat:** surveys 15%, assignments 12%, filing entries 15%, decoding 7%, the feeders' keep rate 8%, and the rest in links and swaps. The leader handles about four statuses for each stager and round, and passes over all stagers a dozen times.
The aim allows 24 µs for each stager and round, all told. So the relays must sum their rows up, receipts included, and tuning will not do. [That was put off before](rows-and-gaps.md).

## Why the start never ended

We had each standby log its reason for a bid. There were three, and each new term made 10,000 processes call again.

| The leader was replaced because | Change |
|---|---|
| It said that it was deaf. Answers are counted at heartbeats, a large grid skips those for up to 4 s, and the limit was 1.5 s. Any stager that asked a standby to join then did the rest. | The limit grows with the heartbeats' spacing. |
| One turn of its loop outlasted the standbys' 0.22 s, and timers wait for the turn. A new leader's 128 handshakes take 0.4 s. | Overdue heartbeats go out between callbacks. |
| One callback did: arranging the grid took 0.23 s, and others at a term's start 0.3 s. With the first two changes, a run still had three needless terms. | Standbys wait longer, by 0.2 ms a stager and 0.02 ms a feeder. The next run had none. The price: a dead leader is noticed 0.18 s later at 512 stagers, and 0.57 s at 2,048. |

A new leader also no longer tries further members of a row while its first two calls are under way.

**A throttled leader is replaced at any size again.** Heartbeats carry the keeper's processor time, and only lateness beyond that counts. That has been tested on the machines of the protocol, and not with a throttled process in a large run.

On a machine that is short of cores, every leader is then slow. One that had been replaced for that began no respite, and took the lead back at once. Now it does, and a respite is at least 0.2 s a stager and 0.02 s a feeder.
These are single runs of `topology --trainers 70` on four busy cores. None had drained when the benchmark's 90 s ran out, so each failed its checks of the ending.

| | Terms | Versions a second |
|---|---|---|
| 05fb3a0e | 17 | 1.5 |
| With the changes above | 11 | 1.85 |
| And the respite | 4 | 1.9 |

## Relays sum up their rows

Above 64 stagers, a relay sends the `RowSummary` that the leader would have made, with the statuses beside it as bytes (`stager/row_reports.py`). The leader unpacks those about once a heartbeat.

| Design | |
|---|---|
| Summaries in place of statuses | Not built. Commits, donors and the close read statuses, and two relays' sums cannot be merged. |
| Only the parts of a status that changed | Not built. We estimated 40% of the decoding, and nothing of the passes. |
| **Summaries beside packed statuses** | Chosen. A packed status is as if still on its way, so no guard changes. Where a summary is not of the latest statuses, the leader unpacks that row and sums it itself. |

With it, relays carry event batches in their reports, assignments reuse the sharing of samples and the choice of relays, and a survey waits for the last row.

These are single runs on 32 cores of an EPYC, with 14 processes for each role. The first table's runs were on another day's machine, so **the gain is not measured side by side,** nor is any change's by itself.

| Stagers; feeders | Commit | The start, s | Versions a second | The leader's ms a version | Busiest thread: steady; start; new leader; dead row | Most sockets | All back after the leader's death, s |
|---|---|---|---|---|---|---|---|
| 512; 4,096 | Just before e446faaf | 14 | 8.0 | 95 | **0.77; 0.96; 0.81; 0.88** | 117 | 4.5 |
| 2,048; 8,192 | The same, profiled | 24 | **3.1** | 287 | **0.89; 0.98; 0.90; 0.90** | 179 | 10.4 |
| | 384fdafb, while the host withheld three cores on average | 36 | **1.9** | 475 | **0.91; 0.98; 0.89; 0.93** | 174 | 13.5 |

**Wrong guess.** We had worked out 70 ms a version at 2,048 stagers, from what each pass costs by itself. Passes over thousands of scattered objects take several times that, and statuses were a smaller part than we had thought.

| Of the leader's time at full size | |
|---|---|
| Reading, decrypting and decoding | 13% |
| Rows' reports, and unpacking | 15% |
| Assignments, half of it in sending | 12% |
| Surveys | 9% |
| Feeders' reports | 9% |
| Filing segments and versions | 9% |
| Judging speeds; the metrics; the keep rate | 6%; 6%; 3% |

**The roofline.** The aim is 50 ms a version. Three reports and two assignments for each of 64 rows are 320 messages under TLS, which took about 55 ms in links alone. The ledger's part, with a receipt for each stager, took 26 ms.
So one Python thread cannot meet it, whatever it leaves unread. It would take a level above the relays, receipts that the leader files unopened, and the feeders' tree in another process. None of those is built.

## No stand-in is a root

Whoever stood in for a missing member was also the root of that member's slices, and so linked to a whole second column. Rows of unequal length had the same effect with nobody missing.
Now such a slice's root is in another row, and each stand-in deals with only its share of the column's roots. These are counted from the routes, at 100 M parameters:

| Stagers | Most peers for gradients: nobody missing; one; four | Before | Most bytes that one sends, in models | Before |
|---|---|---|---|---|
| 16 | 6; 7; 9 | 6; 8; 10 | 2.0 | 1.88 |
| 64 | 17; 17; 19 | 23; 30; 30 | 2.12 | 2.0 |
| 508 | 50; 50; 50 | 73; 76; 77 | 2.07 | 2.07 |
| 512 | 46; 48; 50 | 46; 76; 77 | 2.07 | 2.07 |

The price is 6% more bytes on the busiest link of a small grid with an empty place, as one member is then a root twice over.

## An account of one version

We timed the leader's parts with its thread's own clock, and counted their calls: 512 stagers in 32 rows, with only 256 feeders, at 3.6 versions a second on four busy Xeon cores. It is one stretch of 36 versions, and includes the timing's own cost.

| | Calls a version | ms a version |
|---|---|---|
| Rows' reports: reading and taking them in | 159 | 28 |
| Decoding messages of all kinds | 193 | 8 |
| Surveys | 10 | 14 |
| Assignments: making and sending | 108 | 10 |
| Filing segments and the version | 3 | 9 |
| **So far, which goes by versions** | | **69** |
| What goes by time: unpacking, the keep rate, feeders' reports, speeds, sharing, metrics | | 27 |
| The loop, etcd, the other keepers and the rest | | 23 |

**The floor.** A message costs at least 45 µs to send here, and 110 to read and decode. A version needs three reports and two assignments for each row: 13 ms at 512 stagers, and 27 at 2,048, before anything is done for a member.
Filing adds up to 18 µs a member, which makes 22 and about 60 ms. So the 50 ms are within reach of this design at 512, if surveys and the taking in of reports were nearly free, and not at 2,048.
No line of a survey has over 6% of it. To get rid of it, the policy of waiting would have to go by rows and not by partial sums. That is not built.

These changes leave the simulator's fingerprints as they were, on 30 seeds. Each is timed alone, as the best of 50 tries. **Together they come to a few percent of the thread, and we could not see them in the whole benchmark.**

| | Before, µs | After |
|---|---|---|
| An event batch with no scores, ranks or outages builds no lists for them | 7.3 | 4.6 |
| The collector does not track a status's parts: unpacking a row of 16 | 41 | 37 |
| `operator.le`, to compare a row's numbers | 2.8 | 1.8 |

Two more were tried and not kept. Passing over stagers with no late transit took `delays_by_stager` from 2.3 to 1.1 ms, which is 0.4% of the thread.
A relay that holds back news of sums alone (`patches/quiet-sums.patch`) sent 126 packed reports a version, against 138 and 146, or 135 if it did not also hold back its second witness. Those single runs differed as much in their load, and the patch delays a round in which only one row can bear witness.
