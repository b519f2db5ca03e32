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

An array that needs nearly all of the deadline gets a low share, and is cut if other kinds come before it.
A put that wins and is then cut is in nobody's odds: in the first step of a shortage, while the feeder is away, and where the ring holds only a few copies of a paired array. The ledger reports it as bias.
With an array of 0.6 of the ring and a feeder two steps late, the share still depends a little on the last draws: the sum was 1.13 for that array, and 0.91 for four small boxes.

## A second reading

Somebody who wrote none of it ran the planners' tests on the share, and tried loads of their own.

**The sum of 0.74 was noise, and no put was cut.** A kind with ids has one draw for four steps, and its draws were even only in runs of eight. At a share of 0.1, 120 steps hold three winners.
Over 600 steps, twelve seeds gave 0.74 to 1.19. Such a kind now never hashes again, and draws for two spans. Its targets are charged to the step, so all kinds have one share. The test has its first workload again.

| The draws alone, share 0.1, 200 seeds | Deviation of the sum over 120 steps | Its range | Over 600 |
|---|---|---|---|
| Four spans, hashed every eight | 0.29 | 0.33 to 1.63 | 0.13 |
| Four spans, never hashed again | 0.21 | 0.65 to 1.31 | 0.04 |
| Two spans, hashed every eight | 0.20 | 0.49 to 1.63 | 0.10 |
| **Two spans, never hashed again** | 0.11 | 0.82 to 1.14 | 0.02 |
| One span, which doubles the copying | 0.06 | 0.90 to 1.14 | 0.01 |

**Five real faults were found**, in Python and in C alike. The figures are Python's, on a clock that the test moves, with one seed.

| Load | Planners | First share | Now | The change |
|---|---|---|---|---|
| Three arrays, each 0.6 of the deadline: the last one's sum | 1.05 | **0.65** | 0.98 | Large pieces take turns: each begins to win where the last ceases to, and no more win than fit |
| Two such arrays | 0.96 | 0.78 | 1.00 | The same |
| Two kinds with ids, each 0.6: sums, and the part kept | 0.76, 0.53; 0.42 | 0.87, 0.92; 0.38 | 1.01, 0.99; **0.19** | The same. Their turns are 2.62 times as wide, for the targets. |
| Two kinds with ids, in a ring of 4.5 copies: sums | | **0.33**, and half lose their targets | 0.99, 1.00 | The feeder holds such a kind a step longer, which is now counted |
| Rows, and then an array, each 5/6 of a ring of 120 KB: the array's part kept | Over 0.15 | **0** | 0.14 | The rows' winners are rounded up, so only whole pieces of them count as fitting |
| Two kinds of rows, which take 170 ms each to read: the part kept | 0.25 | **0.006** | 0.25 | A put's fixed cost was charged to its bytes, so a lower share asked for a lower one. A step whose copies took less time no longer raises the cost of rows. |
| Particles that come first in a crowded step: pairs that lose their targets | | **1 in 4**, and 1 in 2 with two spans | None | A counted put joined the tally of the step before, which was a target's. Such a kind's first put now has a record. |

Wrong guesses: shorter stretches alone took two kinds with ids from 0.92 to 0.77, since more of their steps meet the other's targets. Always setting a piece of rows aside halved what a pair kept in a small ring.
A lone large array that took turns gave 0.82 among small boxes, so it takes two to take turns. Calling a piece large by its part of the step, and not of the supply, left a sum of 0.84.
Not mended: two paired meshes of 0.6 of the deadline each gave 0.89 and 0.76 (the planners: 0.84 and 0.66), and two kinds with ids in a ring of 2.8 copies gave 0.6 and 0.2.
Beside particles that need 0.9 of the deadline, 0.03 is kept, where the planners kept 0.25. The other kinds could sit out the steps that such a piece wins.

With a feeder in a process of its own, rows, tiles, pairs and two kinds with ids lost nothing, in Python or C, also through a pause that the ring held. A longer pause cost only the steps that found the ring full.
One slow step, in Python, cost itself and the pairs that waited for it. The rows that arrived equalled NumPy's.

**The changed assertions.** A *habit* held only how much the planners kept, or how. A *promise* is tested as strictly as before.

| Test | What had changed | Verdict |
|---|---|---|
| `test_one_draw`, true chances | 300 steps and 80 ms | Promise. Restored, and the draws mended. |
| The same | Least kept, from 0.1 to 0.05 | Habit. It is 0.10, and the bound is now 0.08. |
| `test_one_draw`, a crowded mesh and particles; `test_crowds`, the probe | Deleted | That a light kind is never thinned was a habit. Its targets and the mesh's odds are promises, and are tested again. |
| `test_room`, rounding | Deleted | Promise, and it was broken. Restored as true chances. |
| `test_room`, kinds that cannot be cut short | A ring 64 times as large; no sum over 0.99 | The sum was a habit. The larger ring hid the starved array, which the test of rounding now has. |
| `test_room`, a pair and a plain kind | Their ratio, from 1.49 to 2 | Promise. Restored. The amounts were a habit. |
| `test_room`, a rare kind, and one that came early | 0.92 to 0.54; deleted | Habit. That all is kept again eight steps after the last dump is now tested. |
| `test_room`, 0.4 to 0.36 and 150 to 120; `test_faults`, 160 to 143; `test_chains`, 0.75 to 0.35; `test_windows`, 92 to over 46 (it is 52 and 62) | Amounts | Habits. Their evenness, targets and reasons are asserted as before, or more strictly. |
| `test_cutting`, turns | Other ticks; rows count in part | Promise: the old load took the share to 0.001. It is restored beside the new. The array wins 6 steps of 30 there, so that one bound is 5, and not 8. |
| `test_boxes`, three tests of slots | Deleted | **A promise that was given up**: evenness within the very step in which the slots run out. Two kinds kept 50 and 17. Only a draw before any cut could keep it, and that drops from loads that fit. The manual says so. |
| `test_late`, every box alike; `test_ring`, turns in C; `test_pairs`, boxes take turns | 18 to 60, 10 to 15 and 400 to 1,200 steps | The bounds are promises, and are unchanged. A strict rota was a habit: over the old lengths boxes now get 4 to 7 turns, and 0.79 against a bound of 0.8. |
| `test_late`, a pace that recovers | Two tests of the budget became one of the rank | As strict. The test of a target's count held only the planner's insides. |
| `test_pairs`, a small ring | No pair may lose its target | Stricter. |
| `test_matching` | 80 to 240 seeds | Stricter for the promise. It takes more to meet both cases. |
| `test_crowds`, puts that are only counted; `test_planted`; the reversal of I19 | Other sizes and names | The same assertions and the same faults. |

**The sanitizers' test had not become slower.** Without the sanitizers, the C cases of `tests/producer` took 202 s of processor time with the planners, and 203 s with the share. It is now six tests.
A rank on the ticking clock that was freed without a feeder slept for minutes, in whichever test the garbage collector ran. A sleep now moves that clock.

## A first step of 800 MB (2023)

The plan was to reserve at the opening. But opening counts towards the first step, and does not know a step's size. On a busy virtual machine, copying into 800 MB of untouched ring took 855 and 895 ms of processor time, against 66 once touched.
Populating it first took 674 and 736, and making huge pages in the rank 1,821 and 2,111. None fits 500 ms. [The feeder now helps during that put](first-step.md#a-rank-that-puts-at-once-2023).
