# The relay tree

**Problem.** 4,096 feeders need the layout and the keep rate, and their records must reach the ledger, also when there is
no trainer. No process may have more than about 128 sockets.

## Options

Only the last was built.

| Option | Against it |
|---|---|
| Each feeder talks to the keeper | 4,096 sockets |
| By way of the stagers | With no stager, drops could not be reported, and that is when there are most |
| A tree that the keeper computes | The keeper must first hear from every feeder, and re-plan at each death |
| A tree that assembles itself | Every newcomer dials a keeper once; depth is not optimal after many deaths |

A parent adopts until it is full (the keeper 16, a feeder 32), then redirects to its children in turn. Confirmations
follow the path by which the reports came. Nothing in the tree needs to be reliable, as diaries send pages again.

Two rules keep a death near the root cheap. An orphan goes back to the keepers alone, and holds its subtree together with
bulletins of term 0, meaning no news. And only a feeder that has news adopts, so that an orphan is not adopted by its own
subtree; the path in each bulletin catches the race that remains. An orphan that is itself cut off would hold its children
for ever, so each leaves after 4 to 8 times its patience without news.

## Measured

One run: 4,000 feeders with real sockets and the keeper's stand-in all in one process, on a busy machine, with a beat of
0.5 s. From a simultaneous start, the keeper had a report from every feeder after 9.1 s, with 16, 512 and 3,472 at depths
1, 2 and 3. That one process made both ends of every handshake. When the keeper then dropped all its children and began a
new term, it had heard from everybody again after 1.5 s, with the same number at each depth.

Each level adds up to one beat on the way up, so `receipt.staged` can lag the stager by about four beats at that size.
