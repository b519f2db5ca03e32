# Where the time goes, on machines

## The questions, written before the machines were borrowed

Nothing has run on separate machines since [the new slices](slices-by-the-grid.md) and [the leader's new order](leaders-order.md). One machine of 32 cores cannot hold 128 trainers with real slices, and the model of links has no TCP and no processors.

1. With a link of its own for each node, what share of an ideal all-reduce's pace does a trainer keep, among 128 and among 512? Which phase holds the rest, and which machines are last?
2. What do a slow link, a lossy one and a pausing node cost? Are the two bad links found, and are healthy nodes left alone?
3. How long is the gap when the leader, or a whole row, is killed as a step's samples arrive?
4. Do the standstills with no fault (N58) and the bias by rank (N92) still show?
5. What does SST into DDP keep, when it is tuned for that size?

128 training machines are the fewest that run the code of large grids with room to spare. They come first, with 1,024 feeders. 512, with 4,096 feeders, follow only if those runs can be read.

The runs on 128 could be read, and left one more question for 512:

6. Does a stager's processor time for its 240 slices of 16 KB then set the pace, so that half as many would be quicker?

A cluster of more than 500 machines was refused. The largest run with a link for each node that fits has 448 training machines, three keepers, and 49 machines for its 3,584 feeders.
