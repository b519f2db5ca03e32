# A large reservoir's longest turns, and the speed of a bequest

**The problem.** With [chores](reservoir-sweeps.md) in place, `python -m benchmarks reservoir` lost nothing. But on a quiet machine two of its turns were over the target of 250 ms, a bequest took about 260 s, and nothing measured rounds.

## What the turns were

A sampler on the stager's processor time kept the stacks of each long turn, and a callback timed the collector. It ran on a real stager with 400,000 blocks, and on a giver and an heir alone with a million.

| Cause | Seen | Cure |
|---|---|---|
| Three dictionaries have a key for each block: a pool's places, the arena's loans and the index by shape. All grow in the same call, at 349,525 keys and at 699,050. | 63 and 121 ms while filling; 198 ms in the heir | The first two, and the lone blocks of the index by put, are kept in 61 small ones (`core/sharded.py`). The unseen buffer's pool is small and hot, so it keeps a plain one. |
| Each loan of the arena had its own bound method as a callback, which the collector tracks | A million such objects; young collections of 20 to 68 ms | One for all loans |
| The dictionaries that a retrain fills are young, and it makes so few objects that they are full before a collection ages them | One collection of 156 ms | A sweep collects the young once, after 32,768 blocks |

**Wrong guesses.** No full collection was among the long turns, and nothing frees a whole reservoir in a turn. The 543 ms at SIGTERM were not seen again, but the longest turn of that phase was the heir's and not the leaver's.

**Left.** The index by shape must keep its order, so it still grows in one call: 34 to 43 ms at 699,050 blocks, and twice that at each doubling. A sweep's or a draw's first turn copies and shuffles the list of blocks, in about 90 ms for a million.

## The bequest

The heir set the pace: 184 µs of processor time a block, against the giver's 44. It now takes 61, and the giver 36 (a million blocks that a retrain had undone and served again; two processes alone; one run each).

| Share of the heir's time | Now |
|---|---|
| 27%: each block with an undone use was put in, taken out and put in again, and its uses were sorted with bitmaps | It is sorted only if something of it is undone. Uses that each took the whole block need no bitmap. |
| 15%: bisecting a put's blocks read a dozen of them, five times for each arrival | Their starts are in an array. This speeds filling and retrains up too. |
| 22%, which overlaps the last: looking for copies and for samples that are here already | Skipped if no block overlaps |
| `Columns` laid each block out afresh, twice | Blocks of one schema and count share a layout, unless a field is ragged. With the loans' callbacks, a million took 240 to 310 MB less. |

Receipts and messages are as they were. **Many blocks to a message** was not built: frames are about a tenth of the heir's time, and the giver waits for it anyway. What is left is flat, and over a third of it is a reservoir's own `add`, as in filling.

## Measured

The longest turn in ms, with the most processor time of a turn in brackets. One run each. The second had only two cores for all its processes, on a machine with a load of 50 to 130, and the sampler was on.

| | Before, quiet | After, crowded | Its longest round |
|---|---|---|---|
| Filling | 279 | 71 (40) | 573 |
| Retrain | 203 | 116 (90) | 489 |
| `forget` | 71 | 35 (34) | 257 |
| Joiner | 61 | 49 (42) | 244 |
| SIGTERM | 543 | 74 (67) | 987 |
| Close | 49 | 174 (55) | 169 |

Nothing was lost. The bequest took 144 s beside the heir's training, and 116 s without. It has yet to be run on a quiet machine.

**Rounds** are timed as the gap between two versions at a stager whose trainer is at work. At first that measured nothing: with no fresh samples no round ran after the retrain, and the one long gap, of 5.3 s, was the wait for it.
So a rank now puts a trickle once the reservoir is full, four times a second, which is the floor of that figure. The 987 ms came once, as the bequest began. That is close to the limit of a second, and I did not trace it.
