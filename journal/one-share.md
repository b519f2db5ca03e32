# One share in place of the rank's three planners

**The problem.** A rank planned its time, its room and its slots apart, each from guesses about every put of the next step, in Python and again in C. Their odds had to be worked out afterwards, and for room were only a count.
So `chance` was wrong behind a late feeder ([N99](true-chances.md#room-n99)), and the plans did not know of each other: a crowded mesh's turn moved on without its targets ([2020](bugs/bug-2020-thinning-costs-the-pairs.md)).
Samples that span ranks also need one draw that all ranks can make alike.

**Now** (`producer/draws.py`, `clients/c/src/draws.c`) a kind has one share, fixed before its first put of a step, and a put is copied if its draw falls under it.

## The race

The real ring and feeder, a clock that counts calls or bytes, and one seed. The first ten steps are left out. *Sum* is that of 1 / `chance` over what was offered, and should be 1.

| Load | Planners: kept | Sum | One share: kept | Sum |
|---|---|---|---|---|
| 9,000 paired boxes, by thirds | 0.33, 0.15, 0.00; 9% lose their targets | 1.93, 0.93, 0 | 0.11 each; none do | 1.00 to 1.03 |
| 1,800 pairs, too little time | 0.39 | 0.99 to 1.03 | 0.51 | 0.98 to 1.01 |
| The same, every fourth step slower (807) | 0.15, 0.14, 0.12 | 1.11 to 0.92 | 0.20 each | 0.97 to 1.02 |
| Two kinds of rows, at twice the deadline | 0.38, 0.50 | 1 | 0.40 each | 1 |
| A light kind, and a heavy one at every fifth step | 0.90, 0.50 | 1 | **0.42** each | 1 |
| Rows, the feeder two steps late | 0.33 | **0.33** | 0.30 | 1 |
| Small boxes, and then a large array, in a small ring | 0.80, 0.74 | 1.00, 1.03 | 0.67 each | 1.00 |
| The same, the feeder two steps late | 0.29, 0.16 | 0.91, 0.76 | **0.15** each | 1.01, 0.96 |
| The same, 0 to 2 late at random | 0.43, 0.39 | **0.63** | **0.19** each | 1.00 |
| One array a step, in a ring of 6, 20 steps late | 0.29 | **0.29** | 0.25 | 1.01 |
| One array, in a ring of 1.6, two steps late | 0.33 | 0.33 | 0.24 | 0.82 |
| Four boxes with windows of 2, in a ring of 7 | 0.39 to 0.51 | 0.75 to 0.99 | 0.25 to 0.29 | 0.82 to 0.94 |
| One pair, in a ring of 2.4, a step late | 0.33; half lose their targets | 0.33 | The same | **0.33** |
| A light load | All | 1 | All | 1 |

These ran while at most 3/4 of a supply was set aside (see below), which no unpaired array here exceeds. In C, on the real clock of a busy machine, 4,500 boxes under a deadline of 25 ms gave a sum of 0.95 over 16 steps.

The frozen workloads, shortened, ran alternately on a machine of 32 cores that ran nothing else. There is no difference beyond the noise.

| | Planners | One share |
|---|---|---|
| `goodput`, 15 s, MB/s | 489, 601, 610 | 592, 562, 611 |
| `uneven --only large`, 16 s, `large_share` | 0.57, 0.61, 0.51 | 0.70, 0.62, 0.51 |

One run of `large` on each side failed its check of fair play, with 14 fresh samples in the places of replayed ones.
A put that is only counted takes about 9 µs in Python, against 8 before. A first step of 45,000 puts took 545 ms of a busy core, against 546.

## What changed from the first trial

| The trial | What went wrong, or would have | Now |
|---|---|---|
| A share whenever a step's sum exceeded the supply | A dump followed by a light step, or a ring that empties between kinds, thins a load that fits | No draw until a put has really been cut. So a light load loses nothing, by construction. |
| The least of eight steps | A feeder's pause would thin eight more steps | One shortage is forgotten as soon as a step fits. One that comes back is remembered. |
| Room is what is free now | The share then depends on the last draws, and a large array often has no room at all | Room is what earlier steps *would* hold had all been copied. That shows the feeder's lateness, whatever was drawn. |
| Draws by a hash of kind and box | Two arrays whose hashes lie close would collide for good | Unpaired puts step by the silver ratio within a step, and by the golden between steps. Pairs hash again every eight stretches. |
| Rows always keep a part | Thousands of small puts then all pay for a copy | Rows are drawn in pieces of 64 KB. |
| Targets only won their draw | A slower step lost them | Other puts leave the step's targets their time, room and slots. |

**Wrong guesses.** Setting aside at most 3/4 of the ring for the largest array starved one of 5/6 for good, since the rows beside it took 0.2. It is now 63/64.
The time that is held for a busy interpreter was left out of the supply, so the last kind of a step won its draws and was never copied.
Rows that were one piece, and larger than a tiny ring, took the share to 0.001, and training stood still (the simulator's seed 75). A piece is now at most a 16th of the ring, and no share is less than lets one piece in eight win.
Spreading 21 stretches evenly, instead of 8, made 16 paired boxes less even in one run, and was taken back.

**Not built.** Pure feedback, which halves the share at a cut, needs no model, but takes many steps, and a step may last 20 s. A share that falls as the ring fills needs no memory, but drops under a light load.

**The plugin keeps its turns.** It must choose blocks as the program puts them, before any step's size or any box is known to the library. Its odds multiply the library's.

## What is left

Particles that are matched by id, and need over half of the time for copying, gave a sum of 0.74 over 600 steps, where the planners were within 0.25 of 1 over 120. Their last boxes are sometimes cut, probably as the piece that is set aside has no margin.
An array that needs nearly all of the deadline gets a low share, and is cut if other kinds come before it.
A put that wins and is then cut is in nobody's odds: in the first step of a shortage, while the feeder is away, and where the ring holds only a few copies of a paired array. The ledger reports it as bias.
With an array of 0.6 of the ring and a feeder two steps late, the share still depends a little on the last draws: the sum was 1.13 for that array, and 0.91 for four small boxes.

## A first step of 800 MB (2023)

The plan was to reserve at the opening. But opening counts towards the first step, and does not know a step's size. On a busy virtual machine, copying into 800 MB of untouched ring took 855 and 895 ms of processor time, against 66 once touched.
Populating it first took 674 and 736, and making huge pages in the rank 1,821 and 2,111. None fits 500 ms, so nothing was changed.
