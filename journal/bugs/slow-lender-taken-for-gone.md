# A slow lender was taken for gone (N180)

**How it showed.** In seed 37 of the outside check, on starved cores, 86 samples were `piece_missing` although all their boxes had been put within about 2 s.
In the records, nearly all of one borrower's samples that needed the busiest feeder went for 5 to 12 s on end, while the other borrower's mostly arrived. That feeder's first rank ran 1 to 3 s behind the others, and the seams moved every seven steps.

**Reproduced** in `tests/spanning`, with three nodes, 79 pairs, and up to so much added to each message of one node. The records do not say which of the two causes below struck in seed 37.

| Added to a message | Its rank lags 1.6 s | Lost before | Hanging up after one patience | After two, as now |
|---|---|---|---|---|
| 0.5 s | no | 0, 0 | 0, 0 | 0, 0 |
| 0.5 s | yes | 0, 1 | 0, 0 | 0, 0 |
| 1 s | no | 19, 29 | 0, 0 | 0, 0 |
| 1 s | yes | 58, 58 | 9, 0 | 0, 0 |
| 1.8 s | no | 77, 75 | 33, 59 | 0, 0 |
| 1.8 s | yes | 75, 77 | 1, 56 | 0, 0 |

Each cell has boxes that stand still, and then boxes that move. The last two columns have both fixes.

**Causes.**

- A lender counted as answering only for half the patience after its last answer, and a link that was silent for so long was closed. Opening a link takes several of the lender's turns, so a starved one was dialled again and again.
- A put's first round of requests took no patience, but that round is often made before the box exists, and by an atlas that does not list it yet.

**Fix.** A put's turn is its first round after all ranks have left its steps. A lender counts as slow, and not as gone, until a link to it fails or is silent for twice the patience.
The cost: behind a lender that is paused or cut off, the first puts are given up 5 to 8 s later than before. One that has died refuses the link at once.

**A wrong reason, found by reading.** A box that was not copied may not say where it lies, so the atlas cannot list it and nobody asks for it. Its neighbours' samples went as `piece_missing`. The mark now names such steps, and they go as `piece_dropped`.

**A wrong guess.** I first starved the lender by pausing it for all but an instant. That lost 55 of 79 at any pace, but only because the simulator's listener takes no link while it is paused, as a kernel would.

**Tests.** `tests/spanning/test_crowding.py` and `test_faults.py`.
