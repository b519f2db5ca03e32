# A few links, rotating through all groups

**Problem.** Every trainer should see the whole domain, but a feeder may hold only a few sockets. Measured before the
design (4,096 to 512, uneven load; the worst trainer's distance from a perfect mix, from 0 to 1):

| Wiring | |
|---|---|
| One hop, tied to space | 0.99 |
| One hop, 8 fixed scattered links | 0.44 |
| Two hops, 4 or 8 fixed scattered links | 0.15 or 0.10 |
| Two hops, links rotating through all groups | 0 by construction |

## How it rotates

- **Which group.** Each is owed its share of the backlog, plus a bounded credit (`producer/shares.py`). A link is fed
  until its group is owed nothing. Sending to whichever link has room would give a small burst entirely to the first dial
  that is answered.
- **Which lot.** Taking ranks in turn falls into step with taking groups in turn: with 8 ranks and 4 groups, each rank
  always meets the same group. It also ends the light ranks before the last groups' turn. Lots are instead drawn in
  proportion to their remaining blocks, by a golden-ratio sequence for each group (`producer/backlog.py`). Both
  alternatives were rejected on paper, not run.
- **A stager that stops answering** keeps its link, which no longer counts as active. Closing it would put up to 4 MB in
  doubt for every 2 s pause, since a block that may have arrived is never sent elsewhere.

## Measured

One run on loopback: one feeder, 4 links, 32 groups; one rank of 4,000 samples of 16 KB and seven of 600. The burst took 32
dials, one a group, with at most 4 links open. Groups got 208 to 264 samples, for a fair 256. A group's mix of ranks was
0.066 from the offered one on average (total variation), and 0.096 at worst, with only 32 blocks a group. "0 by
construction" is thus true over many steps or many feeders, not for one feeder's burst.

Fixed links have not yet been run against these on real processes.
