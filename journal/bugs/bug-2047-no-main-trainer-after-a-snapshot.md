# Bug 2047: nobody was rank zero at the end of a fit

**How it showed.** The main trainer drew a plot for 15 s while another reached `max_steps`. Neither was then rank zero, so Lightning wrote no checkpoint.

**Who found it.** Independent testing.

**Cause.** It caught up by a snapshot, which came with no decision, and no later version named it.

**Fix.** A snapshot of the latest version brings its decision to the trainer that it names. So this also holds for `trainer.is_main` and Accelerate.

**Options and wrong guesses.** Keeping the former role would make two main trainers after a long pause. Sending the decision to all would name a dead trainer after a resume, where Accelerate has every trainer write.

**Cost.** One field in `Load`.

**Test.** `test_a_main_trainer_that_catches_up_by_a_snapshot_is_told_that_it_still_is` in `tests/protocol/test_new_weights.py`.
