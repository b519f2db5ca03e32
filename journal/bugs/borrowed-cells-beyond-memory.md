# Borrowed cells were not charged to the node's memory

**How it showed.** By reading: a feeder held 64 MB of other nodes' cells and one put's more, for each attached run, on top of `simulation.memory_mb`. One put of a whole field can be the size of every node's boxes together.

**Options.**

| | |
|---|---|
| Take it out of the feeder's eighth | Up to 512 MB that is only what an idle feeder needs, so nothing could be joined |
| Make every ring's share smaller | Costs all runs that have no such kind, and a rank works its share out before it has declared anything |
| **Use what the rings have not touched** | As for the rings that ended ranks leave behind |

**Fix.** The last, with 8 MB in any case, so that full rings can empty. A put counts its missing cells and one joined sample, and waits until that fits. Each run has an equal part, so one that has paused takes none of the others'.
A put that does not fit by itself is dropped with a sentence if the user has stated the memory. Otherwise it goes alone, since the default is only a quarter of the node.

**What is left.** A rank knows nothing of this, so a ring may grow into that memory while a put holds it. The next put then has less.

**Test.** `tests/spanning/test_crowding.py`.
