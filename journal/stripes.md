# Striping links over network cards

**Problem.** At a billion parameters a node sends 8 GB a version, and the target machines give it four or eight network cards. A stager had one address, and one connection to each peer.

## Options

| | |
|---|---|
| Multipath TCP | The kernel would do it all, but extra paths need root to set up, and it was switched off on our machines. Not tried. |
| One card for each pair of stagers, in turn | No more sockets, but two nodes gain nothing, and a slow card sets the pace. Not built. |
| Cutting each frame across all connections | Every frame waits for the slowest card, and its checksum needs a join. Not built. |
| Whole frames, with acknowledgements, so that a link outlives a stripe | Each payload would be held until its answer, and a half-received one would need a second fence (I10). The all-reduce can resend already. Not built. |
| **Whole frames from one queue, numbered; if a stripe breaks, so does the link** | Chosen. To its owner a link is what it was, so no protocol machine and nothing in the simulator changed. |

`transport/stripe.py` is what RDMA would implement: `write`, `read`, `finish`, `traffic`, `fence` and `close`. A test runs the threads over queues in place of sockets. Dialling and the rate caps still know that it is TCP.

A receiver at first took the number of the first frame that it saw for the start. Only the order of the handshake made that safe, and the test over queues lost frames in two runs of five. It is now told where to start.

Cards are named in `staging.cards`. Finding them unasked could put a run on a network that it should stay off.

## Two capped cards

`python -m benchmarks.teams.stripes`: two nodes, 256 MB, cards of 1 Gbit/s. The median of five rounds, in three runs, on 8 EPYC cores. With headers, the wire alone needs 2,246 and 1,123 ms.

| One card, ms | Two | `stripe_ratio` (target 1.8) |
|---|---|---|
| 2,346, 2,344, 2,327 | 1,216, 1,248, 1,212 | 1.93, 1.88, 1.92 |

The other 90 ms are the same on both: the gradient's first slices, the last sums and the decision. With 32 MB at 400 Mbit/s, on three busy cores, they weigh more: 748 and 421 ms, or 1.78.

With four nodes on those cores, 96 MB at 600 Mbit/s gave 1.83 in one run, but **16 MB at 200 Mbit/s only 1.28 and 1.51.** We guessed that one socket's buffer swallowed a link's whole share.
`TCP_NOTSENT_LOWAT` (`patches/stripes-hoard-nothing.patch`, against a40bb33b) gave 1.24, so that is not it. More likely a link then has too few slices to divide evenly, which was not traced.

## One card

A link doubles its connections, up to four, only once each has delivered 0.8 GB/s for 0.1 s with frames still queued. So a thin link sends not one new byte, and a node with many peers, which share its rate, opens no more sockets.
`allreduce` on loopback, in turn with 05fb3a0e. The runs above shared the machine with the new code's runs only, and made Gloo about a tenth slower too.

| | Before | After |
|---|---|---|
| 400 MB, 2 nodes: a round, ms | 370, 371, 378 | 328, 347, 294 |
| A stager's processor time for it | 431, 431, 444 | 580, 608, 507 |
| 64 MB, 8 nodes: a round, ms | 162, 168, 168 | 174, 191, 169 |
| The same, over Gloo's | 1.31, 1.40, 1.40 | 1.30, 1.39, 1.23 |

## A card that fails

One rule covers a card that is down, silent or crawling. A stripe has failed if it has awaited the peer's kernel for 0.4 s, while one on another card delivered eight times as much, or had nothing to wait for and this one delivered nothing.
A paused peer's kernel still answers, and a peer that is cut off stops all stripes, so neither is blamed on a card. Unanswered probes count as waiting, since a card that is down sends nothing that could be in flight.
That first guess was only half right: Linux answers the probes of a closed window once in 500 ms. A card was blamed in 3 of 40 pauses of 1.5 s, each time with a closed window and one probe unanswered.
Such probes now count only after 2 s of silence, and none was blamed in 120 pauses. The price is that a card which fails behind a closed window is found that much later.

**We guessed that the roles would redial their control links by themselves.** They keep a silent link on purpose, so the first run lost the stager when the card with its usual address went down. `transport/detours.py` now
tries the other cards once a link has been stuck for 0.5 s, and breaks it only if one answers. A shorter `TCP_USER_TIMEOUT` would also have broken links to a paused peer, and put their samples in doubt.

`--mb 32 --mbit-s 400 --faults down silent slow`, one run on three busy cores. Each fault began in mid-round and lasted 8 s. Every mean was right, and the audit passed.

| Card 0 (also the usual address); card 1 | Longest round, s | Usual round (one card: 0.75) | Rounds with both gradients | At full rate again after, s |
|---|---|---|---|---|
| Down | 1.15; 1.10 | 0.75; 0.75 | 0.88; 0.88 | 1.4; 0.6 |
| Silent | 1.13; 1.07 | 0.75; 0.76 | 0.86; 0.88 | 1.4; 1.2 |
| A hundredth of its rate | 0.88; 1.68 | 0.75; 0.76 | 0.75; 1.0 | 7.2; 1.5 |

With four nodes and 16 MB, a card that was down or silent made the longest round 1.27 to 1.48 s, where one card needs 1.09.

**A link that broke in mid-slice kept a whole vector.** Its stripe still held the half-read slice of the mean, and a link's parts form a cycle, which a stager seldom collects.
With three nodes and 24 MB, twenty pauses of one stager took each stager's shared memory from 320 to about 750 MB. A stripe now lets go as it closes, and the memory stays at 321 MB.

## What is left

- Samples, snapshots and checkpoints are not striped. Feeders and keepers have one address each, and a follower's blocking call tries only a stager's usual one.
- What is queued before a link is up goes on its first stripe, so the round after a break is slower than it need be.
- A stager's gradient sockets are its cards times its row and column: 184 with four cards at 512 nodes. Columns carry a sixteenth of the bytes, and could do with one.
- Nothing has run on real cards.
