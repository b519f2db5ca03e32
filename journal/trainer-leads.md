# Leads in the trainer

Independent review and testing named these as likely faults, from reading the code.

| Lead | What came of it |
|---|---|
| `SparseAdam` misses rows whose gradient is zero | A bug. PyTorch moves every row that was looked up, by its momentum, but the mean said only which rows were not zero. Each row now has a flag in the vector, which costs one element a row. Such a run has another fingerprint, which a resume adopts. |
| An evaluation and a shared layer's mode | A bug. A layer with two parents was put back once, and then took its second parent's mode. It is now put back after each. |
| Extra state that the script holds | A bug, found beside [5003](bugs/bug-5003-rate-in-a-tensor-was-cut-off.md). Every step gave the module a copy, so a change to the script's object did nothing. Equal extra state is now left in place, and such a change is seen. |
| A step hook's noise is the same in every shard | A bug. Each teammate filled its shard from one seed. A draw for a DTensor now has a seed for each shard. |
| `ema_decay` ignores master weights outside the model | A bug. Nothing was averaged, and `ema_state_dict` gave the plain weights. If the optimizer has weights from outside, all of the model's that require a gradient are averaged. A stored average that lacks some keeps its means, and the others start from their weights. The first fix dropped them all, as a second tester found. |
| A metric named "loss" hides the loss | A bug in `trainer.metrics`, whose `"loss"` is now always the step's. |
| Over 16 names of metrics vanish | Since fixed: [bug 8037](bugs/bug-8037-many-metrics.md). If the trainers of one version give over 16 names between them, it has the first 16 by the alphabet. Their means are right, as each of those is among the first 16 at every level of pooling. |
| int8 seeds its rounding by contents alone | None, by reading. A trainer rounds each gradient with a new seed, so a sum's contents change even if the gradients do not. The sum's own rounding must follow from its terms, for two stagers to get the same bits. |
| A signal just before `evaluate` | None, by reading. That trainer's score is left out of the mean, as if the signal had come within the call. |
| A gradient that is not finite was `missed` at the close | The way that was guessed is real: a gradient is looked at only as it is written into its slot, so one that is dismissed before its slot comes is `missed`, whatever it holds. It is in no version, and its samples go back unused. That run's own cause was not established. |
| `restart_schedule` and `last_epoch` | Nothing found by reading. The scheduler gets the state that it was built with, `last_epoch` included, as documented. |

The tests are in `tests/trainer/`: `test_foreign_parts.py`, `test_evaluation.py` and `test_contents.py`; and in `tests/team/test_scripts_own.py`, `tests/system/test_loops.py` and `tests/protocol/test_meddling_loop.py`.
