# The leader under 2,048 stagers and 8,192 feeders

**Problem.** Nobody had driven the real leader at that size. The aim was no thread over half busy at 10 versions a second, and at most 256 sockets, also at a start, a change of leader and the death of a row.

`python -m benchmarks control` runs three real keepers with etcd, and puppets on the real relay trees. **The aim is missed by far.**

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
The aim allows 24 µs for each stager and round, all told. So the relays must sum their rows up, receipts included, and tuning will not do. [That was put off before](rows-and-gaps.md), and is not built.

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
