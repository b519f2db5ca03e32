# Splitting the Trainer and its replica

**The problem.** `Trainer` had 781 lines: the public calls, a socket, the outstanding batches, the locks, the leaving and the trace. The replica's file had 634.
A replica of several processes needs these apart, since only one of its processes would have the link.

**Options.** Mixins would have given short files, but every attribute would still be anybody's. Helpers that each hold the `Trainer` hide the same circle.
So the parts are objects, and each uses only those below it in this table. None refers to the `Trainer`.

| In `trainer/loop/` | Its subject |
|---|---|
| `trainer.py` | The public calls, and building the rest |
| `supply.py` | Entering a loop, waiting for a batch, and putting one back. A `Loader` and the frameworks use it too. |
| `leaving.py` | `close` from any thread, the wait for a commit, the run's final version. Any of the loop's calls may have to end by leaving, so `loop_call` is here. |
| `link.py` | Dialling the stager, reading, deferring, hanging up |
| `parts.py` | What those three share: the replica, its driver, `outstanding.py`, `access.py` and the tracer |

| In `trainer/state/` | Its subject |
|---|---|
| `replica.py` | `interfaces.Replica`, in terms of the rest |
| `whole_state.py` | What a version is, for a digest, a file or a copy |
| `agreed_copy.py`, `model_buffers.py`, `extra_state.py`, `step_hooks.py`, `model_checks.py` | One part of that each, and the refusals |

**Cost.** About 200 more lines, of imports and constructors. The largest class left in `trainer/` is `LightningStrategy`, at 375, much of it overrides that Lightning dictates.
