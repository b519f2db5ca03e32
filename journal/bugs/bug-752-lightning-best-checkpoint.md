# Bug 752: `ckpt_path="best"` named a file that nobody wrote

**How it showed.** With two trainers, the one that was not main died in `test` with `FileNotFoundError`, and the run failed. One that took over knew nothing of the best file so far.

**Who found it.** A tester from outside.

**Cause.** Each trainer's `ModelCheckpoint` kept a list of its own, though only the main trainer wrote files.

**Fix.** The main trainer leaves its lists in the run's `lightning/` folder, and the others take them in place of their own. At the end of the stream they first wait for its fit to end, since its last validation may replace the best file. A former main trainer can neither overwrite later lists nor remove a file that they name.

**Cost.** A small file is written with each checkpoint, and the main trainer looks at its date after each batch. If the last version's main trainer freezes, the others' `fit` returns after `training.leave_timeout_s`. On a file system without locks they do not wait, and load the newer best file if theirs has gone. `save_top_k` now holds across a resume.

**Test.** `test_every_trainer_knows_the_best_checkpoint_whoever_wrote_it` and `test_the_lists_of_checkpoints_wait_for_the_main_trainer_and_ignore_a_former_one` in `tests/system/test_frameworks_as_alone.py`.

**Tried by a second tester.** With `limit_train_batches`, Lightning did not validate a last epoch that was short or empty, and saved the final weights under the score of the epoch before.
That epoch is now validated, at the cost of one more validation. Test: `test_the_last_checkpoint_has_a_score_of_its_own`, in the same file.
