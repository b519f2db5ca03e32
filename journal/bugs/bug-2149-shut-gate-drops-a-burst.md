# 2149: a shut gate dropped a burst that the link could carry

**How it showed.** A burst of 15 s, at six times the trainer's pace and 0.85 of the link's rate, into a ring of 3.6 steps. The stager had room, and no overload was proved. Yet 1,688 and 1,616 of 6,332 samples were dropped as `ring_full`.

**Who found it.** Independent testing. It was never released.

**Cause.** Since [the gate stays on](../gate-stays-on.md), it shut in every round once the stock was two batches, so the link ran at about 0.6 of its rate. We had argued, and measured, only for loads below the trainers' pace.

**Fix.** The gate is told, and guesses nothing. Until an overload is proved, a feeder marks its greetings and blocks *urgent* while it is short of room:

- A ring has less than half, or less than a step, free of this run's puts, in bytes or in slots. Boxes of tiles that span ranks count like any put, and so do steps that wait for a target. A run that shares a ring reckons with half of it, since beyond that it would lose samples as `lagged`.
- The objects of waiting puts, or the rings of ranks that have ended, take over half of their room.

A stager that hears it opens its gate, and leaves it open for a second, or until that link's next large block has come. A block keeps the mark on its second hop. Handovers never have it, but run while the gate is open.

**What was not chosen.** The old rule on a block's age, until an overload is proved. An opening flood is old and unproved too, so that would have given up the gain.

**Tests.** `tests/fanout/test_urgency.py`, `tests/simulator/test_urgent_blocks.py` and `tests/stager/test_gate.py`. With real processes, that burst now lost none of its 6,332 samples, in both of two runs.

**Cost.** `Hello` and `Block` have one more field.
In the opening flood of 30 stagers and 120 feeders no block was urgent. A stager took 68 to 77 ms a version in six runs, and 75, 78 and 81 ms without the fix, on a busy machine.
Where rings are short of room, rounds meet samples again. That is more often so with several runs on a ring, and all the time with `stock = "memory"` once its rings are half full, since no overload is proved there.

**What is left.** A feeder speaks only for its own node. One whose boxes are held up by a borrower with room to spare does not make that borrower's blocks urgent. That case was not run.
