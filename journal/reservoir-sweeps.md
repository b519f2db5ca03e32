# Only a chore walks a reservoir

**The problem.** One thread of a stager answers heartbeats and keeps its reservoirs. About fifteen places went through every block in one turn, at 1 to 420 µs a block, and 5 s of silence loses the stager with all that it remembers.
All stagers get the same orders, so they stalled together. The tests' reservoirs had a few hundred blocks. A real one gains 250 a second for each trainer. [2101](bugs/bug-2101-retrain-loses-a-large-reservoir.md) to [2104](bugs/bug-2104-blow-up-loses-the-save.md) are four ways in which that showed.

| Option | |
|---|---|
| Answer heartbeats from a thread | Rounds would still stand, and a stager that really hangs would be hidden. |
| Cap the blocks | It shrinks replay, and 4,096 guilty ranks stalled a reservoir of 1,500. |
| Chores, with nothing served meanwhile, as the unseen buffer has | Safe and simple, but a retrain would stop training for as long as the sorting takes. |
| Chores, with a test of each replay as it is drawn | Each sort of sweep needs a test of its own, and two at once need their order. |
| **Chores, and a block gets the sweeps that it has missed before it is used** | Chosen. A block counts the sweeps that it has had. A second restore in mid-sweep is one more function in the list. |

## The inventory

| Was one turn | Is now |
|---|---|
| A retrain, a restore, a `forget`, outdated samples, held-back kinds | Sweeps. The edition of a `forget` is reported once its sweep has ended, and a drain waits for one. |
| `shrink`, of the reservoir and of the undone samples; the search for spoilt samples | Chores. They take turns, so a long sweep does not keep memory from being freed. |
| `Heir`, `Gift.block_of`, `_drop_copies` | An index by put, bisected by the blocks' starts. `SampleSet` bisects too. |
| `fair_draw`, `with_the_used`, `too_large` | `FairDraw` chooses from the arrays of the strata and of the undone samples. A block is cut when its turn comes. |
| Merging eras | The arrays are joined, and a sweep renumbers the blocks. |
| The pool's heap, which was sorted afresh at twice its size | It lists only the 1,024 worst, which NumPy finds again when they are used up. |
| `find_spares`, `_next_trial`, `review_shapes` | A count by size class, a set of suspects, and the index by shape |
| An evaluation; topping up an exact batch; `keep_tainted_apart` | At most 65,536, 1,024, and a batch and 512 candidates |
| Python's collector | It does not track a kept block's objects (`core/untracking.py`). |

**A wrong guess about the collector.** The first cure was to collect only young objects, 200,000 at most. That gave turns of 120 to 220 ms as the reservoir filled, and of up to 898 ms in the retrain. The collector counts objects made less objects freed,
so while blocks replace each other the young ones gather without limit. That is also the steady state of a full reservoir. Collecting by the clock would bound them, but would soon call every link old, and closed links leave cycles.

**What still grows** is done in C: a copy of the list of blocks as a chore begins, NumPy's passes over the arrays, and the resizing of the dictionaries that must keep their order: the index by shape, and the undone samples' ranges. The unseen buffer's surveys also still read every unseen block.

**The guard.** In every seed and story the simulator fails the product's code if it iterates a reservoir outside a chore (`tests/simulator/turns.py`). `tests/protocol/test_large_reservoir.py` also counts the blocks that each event reads,
and `tests/simulator/test_slow_sweeps.py` makes sweeps outlast rounds amid faults.

**Found on the way.** Merging two eras gave a stager's own blocks a `worth` if any block there was inherited. That made them copies, which a retrain let go. Giving a waiting sample another schema left it under the old one in the index by shape.

## Measured

`python -m benchmarks reservoir`: a million blocks of one sample each, 5% in puts of their own and the rest in puts of 1,900. One run each. The figures are the longest turn in ms, with the most processor time of a turn in brackets.

| | Young objects collected | Blocks hidden from the collector | The list of blocks too |
|---|---|---|---|
| The machine's load, on 32 cores | About 70, read once | 100 to 135 | 105 to 135 |
| Filling | 223 (223) | 124 (114) | 214 (104) |
| Retrain | 898 (897) | 302 (245) | 495 (93) |
| `forget` | 87 (87) | 114 (88) | 42 (33) |
| Joiner | 73 (73) | 82 (36) | 49 (31) |
| SIGTERM | 698 (529) | 356 (215) | 434 (160) |
| Close | 230 (133) | 271 (75) | 124 (49) |
| Samples lost; stagers lost | 0; 0 | 0; 0 | 0; 0 |

None of those met the target of 250 ms by the clock. Nor did a run on a quiet machine, whose longest turns were all processor time: see [what they were](longest-turns.md).
The bequest took 257 to 272 s, and the close 44 to 59 s with `carry_over_s = 300`. With the default of 30 s, on the same busy machine, a stager with 900,000 blocks saved a draw of 43 MB, and said that it had time for no more.
In the first run the leaver also spent 35 s freeing its blocks as it exited, which it now leaves to the system.
