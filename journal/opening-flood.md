# The opening flood

**The problem.** An overload's first steps are kept whole, until they fill the buffers. On 448 machines their backlog lasted 30 to 45 s. Half of what was delivered was then thinned, and the bias by rank was 0.11.

There were two causes. Every feeder had two links with a block on each, so all sent at one pace, and a heavy rank's samples came long after a light one's. And feeders went on sending the first steps whole after the leader had found the overload.

## Links by load

A feeder's share of the stagers' places now grows with its step, over the mean that the leader tells it. No feeder has fewer links than before, or more than `feeder_links`.
A larger window on each link would do the same, but would break the stager's credit. It was not built.

## Thinning at the feeder

While the stagers thin their stock, the leader tells the feeders the rate that training can use. If a waiting put was kept with over twice that chance, each block that is cut from it stands for the samples before it, which are dropped as `thinned`.

- **It guesses nothing.** It rests on the verdict by which stagers thin, so a light load never meets it. Nor does a drain, a run with no trainers, `stock = "memory"`, or a held-out step.
- **Chances stay true.** Priorities are a random order, and a block's chance is multiplied by its exact share of its stretch. The policy's and the simulation's weights count as they do at the rank.
- **It goes block by block.** To thin a whole put at once would free its ring sooner, but a feeder that inherits the ring could not know the rest's chance. Now an heir can be wrong about one block at most.
- **The stretch is fixed before the block is cut.** My first version dropped what followed the block. A block of ragged samples ends early when it is too large, so that would have thinned large samples more.
- **A factor of two,** since otherwise every dip of a steady rate would cost the slower feeders samples, and no rise would give any back.

A thinned put's receipt still turns `staged`, so that a program that waits for it goes on.

## Each by itself

The small set-up of [larger-blocks.md](larger-blocks.md#method): uneven, 150 Mbit/s, 40 s, three runs each in turn. All columns have larger blocks and one hop.

| | Neither | Links by load | And thinning |
|---|---|---|---|
| Bias by rank | 0.072, 0.072, 0.060 | 0.038, 0.033, 0.024 | 0.022, 0.032, 0.021 |
| A version's mix | 0.18, 0.18, 0.21 | 0.11, 0.11, 0.12 | 0.08, 0.08, 0.09 |
| MB that the feeders delivered to a stager | 296, 307, 322 | 323, 315, 338 | 236, 169, 237 |
| A stager's ms for a version | 69, 69, 65 | 74, 72, 65 | 63, 64, 60 |
| A version, ms | 964, 963, 940 | 1,039, 1,040, 918 | 962, **1,317**, 1,039 |

Links by load deliver more of the flood, which costs time until thinning takes it back. Versions here mostly wait for the slow trainers. The run of 1,317 ms was not traced, and a fourth took 988.
Before all four changes the bias was 0.18 to 0.22.

Where links and cores keep up, thinning has little to do. In the large set-up with no cap, each of the first three steps arrived within 2 s, and the bias was 0.011 without it and 0.013 with it.

## What is left

The steps that fill the buffers are still sent: 150 MB for each stager here, of 380 in 40 s. Until then they cannot be told from a burst in a light load ([bug 801](bugs/bug-801-light-load-is-shed.md)). None of these was built:

| Option | Against it |
|---|---|
| Lower the rate once the *next* step could not fit | A guess. That step may be small, or never come. |
| Count all that the rings hold as fill, and not only what is a step old | It saves at most what a step has beyond the buffers' room. Reports are up to seconds old among thousands of feeders, so a light step could count twice. |
| Leave the backlog in the rings while the load is in doubt | Rings are small, and a light load would overflow them. |
