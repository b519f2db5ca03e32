# Asking before a put

**The problem.** A simulation on GPUs copied every step to the host, also when a keep rate of 1/32 dropped nearly all of it. And some tile of a large mesh wins at every step, so merely telling it the draw would always say yes.

**The decision.** `wants` makes steps pass a gate first, with odds of the square root of the share, and a step that passes gives that part of its samples. At 1/32, 18% of steps are copied, and 32% for pairs. The put's entry has the gate, so that a run which wants less, or a copy that is cut short, still has a true chance. `producer/answers.py` has the rule.

All alternatives were reasoned, and none was timed: no GPU ran this.

| Question | Chosen | Rejected |
|---|---|---|
| How narrow a gate | The square root, which needs no setting | A declared `copy_share`, as first planned: one more number that nobody knows. A gate of the share itself saves most, but all that is kept then comes from 1 step in 32. |
| Whose draw | Each rank's own, so the stream stays even | One for all ranks would let a whole step skip its copy. But samples would come in rare bursts, which the stagers thin as if steps were regular. A `domain` has such a draw anyway. |
| How a no is kept | Once a kind has been asked about, a put with no remembered answer is refused | To remember every no is unbounded. To remember only the last lets a rank that asks ahead, or rewinds, put stale arrays as a sample. |
| A kind that has not been put | Yes, always | A misspelt kind could otherwise get a no, and the real one a stale array. |

**A wrong guess.** An answer first stood until its step had been put. A rank that skipped the put after a no, and later rewound, then met its old no again, perhaps for a step that had become a target. An answer now ends with its incarnation.

**Ranks of a `domain` cannot be made to agree always.** They make one draw against the keep rate, and leave their own shortage of time out of it. But a new rate reaches nodes at different times, and to agree on one they would have to wait for each other. Lenders say yes at twice the odds that an owner keeps anything, so a rate that has moved by less than that costs no sample. A larger jump costs `piece_dropped`, and never a wrong byte.

**Not built.** `put` does not read arrays on a GPU itself.
