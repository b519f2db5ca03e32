# A feeder joins few puts a second (2120, still open)

**Found by** independent review and testing.

**How it shows.** With 64 boxes of 16 x 16 cells a node, in pairs, at ten steps a second, feeders fall behind, and 13,189 of 32,000 tiles were dropped as `ring_full`.

**Two causes.** Each put is assembled alone. And once boxes took half of a ring, every tick walked all waiting assemblies for each ring, so a feeder that was behind became slower still.

**What is mended.** Each history counts the puts that need each of its steps, so neither a tick nor the marks walk the assemblies.

**Then the joining itself.** On the simulator's feeders a put of that load took 5.1 ms, its lender's part included, where the load allows 1.6. The profile was flat: for each put, 18 boxes were held against its one tile, and 12 pieces were read, sent and pasted one by one.

| Change | By itself |
|---|---|
| All near boxes are held against the tiles in one pass, once for all steps that have the same boxes. A message's pieces are counted together. What follows from a shape alone (a reader's table, a piece's form) is remembered. | 3.86 ms a put to 1.76, one run each |
| A crowded ring's boxes are walked at most ten times a second | That walk had 3.7 of a real feeder's 22 s, once it was behind |
| How up to 64 pairs of a box and a tile lie to each other is remembered (`overlay`) | 2.00 and 2.01 ms to 1.79 and 1.80. With tiles of 12 cells 4% better, and of 4 cells 5% worse. |

The machine's load was 30 to 110 on 32 cores, and the same code's time varied by 1.7 times. So the last row, and these, are from processes that shared one core at the same time: before and after, 4.39 and 4.41 ms to 1.79 and 1.80;
with tiles of 12 cells, 3.58 to 1.82; of 4 cells, 5.00 to 2.30. Calls of functions for a put fell from 5,860 to 1,930. The large joins of `python -m benchmarks span --only copying` kept their ratios (0.75, 0.74, 0.93 to 0.86, 0.70, 0.94; one run).

On real processes, as the ranks ended, in turn:

| | Kept, of 32,000 | Staged |
|---|---|---|
| Before | 22,904; 22,520; 23,740 | 8,772; 8,506; 9,645 |
| After | All, three times | 23,957; 21,758; 27,140 |

**What is not mended.** That load drops nothing in its 25 s, but on those crowded cores the feeders still fell behind it: 440 to 540 puts a second, for the 640 that come. It was not run on free cores. The script now puts twice as fast.
Of a real feeder's time, reading the ring has 15%, laying out and local boxes 18%, lending 18%, borrowing 22%, and cutting and sending 14%. No function has over 7% of its own.

**Not built,** with my estimates from that profile. Lending whole small tiles in place of pieces would save a sixth, and needs a second form of answer. Several requests in one message would save under a tenth.
One assembly for all of a rank's puts of a step would save nearly half, but a put's refusal, chance and room would then have to be told apart within it.

**A wrong guess.** I expected the remembered geometry to save a quarter. Finding the key costs a third of what it saves.

**Test.** `test_a_put_of_one_small_tile_needs_few_calls_however_many_boxes_touch_it`, in `tests/spanning/test_crowding.py`.
