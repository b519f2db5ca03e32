# Handing samples over while few trainers are up

## The problem

A stager with no trainer hands its samples to stagers that have one. The keeper used to name one outside stager for every row
without a trainer, and each member of that row sent to it for as long as the keeper called it hungry. With one trainer, every
stager in the run chose the same target. Its sockets grew with the number of stagers, against the promise of a square root. And
hunger was a beat old by the time anybody acted on it, so the target overflowed while all buffers together were 42% full.

## The options

| | |
|---|---|
| Relay along columns, and then along the trainer's row | Bounds the sockets, but adds a hop and still floods. Not built. |
| Have the keeper grant each giver some bytes for each beat | No new field on the link, but the grant rests on a status of unknown age. Not built. |
| Have the hungry stager dial a giver and ask for samples | Exact, but a second kind of link for the same blocks. Not built. |
| **Pair stagers at the keeper, and put a receive window in every answer** | Chosen: `keeper/flow/balance.py`, `stager/samples/shuffle.py` |

A stager has at most four partners, and offers each a quarter of what it has free below half full. Rows no longer deal new blocks
to an outsider: feeders already favour the rows that have trainers.

That favour was a second flood. A stager with a trainer asks for a hundred times the share of one without, so a step that the
grid could hold easily overflowed it. Now, if a step would take more than half of the free space behind trainers, the keeper
sends the excess to the other stagers, which hand it over later.

## The figures

Real processes, one run each: before at 283ceb9, and after in a separate run on a shared machine. The buffers are 42% full when the first trainer joins.

| Stagers | Its stager's peak sockets, before | After | Samples dropped, after |
|---|---|---|---|
| 12 | 23 | 21 | 0 of 3,018 |
| 24 | 35 | 15 | 0 of 6,018 |
| 48 | 57 | 20 | 0 of 12,017 |

`tests/simulator/test_few_trainers.py` has both floods. Before the change, 23 stagers of 24 dialled the same one, and a large
step had 65 of 334 samples evicted. Now none is.

## What is left

The size of a step is known only once a feeder has reported one, so a run's very first step is still shared out by appetite alone.
One trainer empties the other stagers four at a time, so draining a large grid through it takes a beat or two for every four.
