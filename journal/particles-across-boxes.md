# Finding a particle that has moved to another box

**Problem.** With `match="id"`, puts were paired by their order, and only that one put was searched. With one rank of WarpX, 496 of 960 rows had no target,
though no particle had left. The samples counted as used, and the rows that were lost were the fast particles.

The target has to be all of the kind's puts in the later step. The difficulty is that a rank never says that a step is over.

| When to send | Why, or why not |
|---|---|
| Once as many puts have come as in the step before | Wrong whenever a mesh refines. |
| At once, for a kind that has never had two puts in a step | Wrong for the one step in which it first has two. It is a guess. |
| Once every row has been found | A rank that loses one particle never gets there, and the feeder would have to match before it knows that it will send. |
| **Once the rank begins another step, or finishes** | Chosen. It costs one step of delay, and one more step in the ring. |

If a put of the later step was dropped, the pair is dropped too: otherwise the particles that went there would seem to have left the rank.
So the rank copies every box of a step that any window waits for, whatever the keep rate.

One hash table serves all of a step's boxes. With one for each pair of boxes, the work would grow with the square of their number.

**A wrong guess:** that `box` then no longer matters. The bridge and the plugin also change it at a rewind that the rank's own steps do not show, so particles of two histories
were paired. Its upper half now says which puts belong together, and its lower half is the place in the step.

**The outside judge did not know this rule** (seed 8807, D6). A rank was killed in a target's step, whose receipt said `ring_full`, and the pair was `no_target`. We first took that for the feeder's mistake.
But a full ring may copy a step as a target, and drop only its own samples. Twin runs show it: where the dead rank's pair is `no_target`, that of a rank which finishes is sent,
and a step that was not copied gives `target_dropped` in both (`tests/meshes/test_matching.py`). The judge now accepts `no_target` for particles whose target's step was their rank's last, unless it finished.
