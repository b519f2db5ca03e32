# Who changed the model: told, not guessed

**The problem.** Three open bugs came from guessing what a script meant. Each guess had been refined after a tester broke it, and each refinement was broken again.

| The guess | How it was made | What it got wrong |
|---|---|---|
| Did the script change the weights, or did a bit flip? | PyTorch's counts of writes, 256 kept elements of 16 weights, and a count to five (`writes.py`, 58 lines) | A small write through `.data` was undone with a warning, four times ([535](bugs/bug-535-scripts-own-scheduler.md)) |
| Is a buffer's change a statistic, or meant to last? | Hooks round every outermost call of a layer, and the history of eight steps (`passes.py`, 111 lines, and parts of `buffers.py` and `replica.py`) | Two trainers set a buffer from 1 to 2, and it became 1.94 ([545](bugs/bug-545-buffer-set-at-different-versions.md)) |
| Does a step hook write, so that it must be called again? | Digests round each hook, at the first update only (`hook_check.py`, 54 lines) | A clamp that does not bite at first passes for a logger. That cannot serve once [any update may be repeated](two-computations.md). |

None can be made right: a script that adds to one element through `.data` leaves the process exactly as a fault would.

**The choice.** All three files are deleted.

- **Any change outside `step` raises the first time,** in a sentence that names both causes. The copy of the state is put back first, so a lone trainer loses nothing: `close` steps again and has that version committed.
  A flipped bit now costs a restart, where it cost a reload.
- **Only statistics are averaged:** those of PyTorch's layers and `RunningNorm`, and those in `averaged_buffers`. Any other buffer is in the digest, like a weight, and no longer travels in each round.
- **A hook that writes is declared,** as `before_step` or `after_step`, and runs in both computations. Registered hooks run only in the first, so one that writes makes the two differ, and is refused by name.
- **Lightning joins the run before the user's `on_train_start`** ([544](bugs/bug-544-first-epoch-hook.md)).
- **What would silently act on one trainer is refused:** Accelerate's clipping, `gather` and `reduce`; Lightning's `sync_dist` and `all_gather` in training; `SyncBatchNorm`.
  Lightning's are allowed in a validation, where each trainer sees all the data and so the answer is right. Accelerate has no such stage to go by.
- **`step` raises if a batch has a row with no target, its targets were read, and `@matched` was not.** Reading the mask does not prove that it was used. It catches the script whose author never knew of it.

**Options that were not built.**

| Option | Why not |
|---|---|
| Run every hook in the repeat | A logger would log twice, and an average outside the model would silently move twice. |
| Take a set buffer's value from the main trainer | Trainers set it at different versions, so some would train with the wrong value meanwhile. |
| Make `gather` and `reduce` real collectives | Every trainer would wait for the slowest, and hang on a dead one. |

## What the copy costs

It was expected to be hidden. **It is not.** The old copy is needed until the next update brings word that the present version's digest is on record. So the new one is taken between that update's arrival and the optimizer's step, with nothing to overlap.

Real runs, with a stager for each trainer, 16 tensors, fused Adam, one thread, and passes that were padded with sleep. All shared four cores of a busy machine.
Within one run the four ways took turns of four versions, by replacing the replica's `keep_copy` and `repeat`; the middle two of each turn were timed. Each figure is the median ms a step, with the range, of 20 steps at 1 M and 6 at 25 M.
With two trainers, the row is the first's; the second's medians were 71.0, 69.8 and 73.6, and 579, 599 and 583.

| Parameters, passes, trainers | No copy, no repeat | The copy | The copy while waiting for the verdict | The copy and the repeat |
|---|---|---|---|---|
| 1 M, 50 ms, 1 | 63.0 (59 to 67) | 63.8 (62 to 70) | 63.7 (62 to 85) | **69.0** (65 to 79) |
| 1 M, 50 ms, 2 | 71.7 (67 to 92) | **70.5** (64 to 86) | 72.3 (62 to 87) | |
| 25 M, 500 ms, 1 | 575 (555 to 583) | 595 (581 to 606) | 593 (579 to 609) | **658** (625 to 669) |
| 25 M, 500 ms, 2 | 570 (552 to 579) | **604** (583 to 611) | 588 (580 to 607) | |

Bold is what is built. A lone trainer's second digest, 1.2 and 7.5 ms, is in all four of its columns. By themselves, at 1 M and 25 M, the copy took 1.6 and 23 ms, the update 2.2 and 30, and the repeat with its putting back 3.7 and 55.

Copying while the trainer waits for its verdict would hide 2 to 16 ms of the 20 to 34. It needs a second copy of the state, beside the one that is still in force, so it was not built.
Nothing here was measured on a GPU.

## Wrong guesses

- That the copy has all that a declared hook changes in the model. A hook that annealed a buffer with `persistent=False` did so twice a version on a lone trainer, and once among several. The repeat now leaves such buffers as it found them.
- That the first update's repeat finds any undeclared hook that writes. One may begin to write later. A lone trainer then refuses it at that step, and the version before is saved.
