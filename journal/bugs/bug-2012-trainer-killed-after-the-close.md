# Bug 2012: a trainer that worked on after the close was killed

**How it showed.** A resumed simulation had no step left. The trainer's loop ended normally, and 3 s into its own evaluation it was killed. The launcher said nothing, and exited with 0.

**Who found it.** Independent review and testing.

**Cause.** The reaper spared only a trainer whose gradient had been applied, and took any other for one that was still starting.

**Fix.** A trainer notes in a file of its launcher's that it has reached its stager, and is then waited for. That replaces the file of chosen names. One that had not joined is still ended, with a warning.
A second `Trainer` that such a command makes after the close now raises, where it waited for a resume until it was killed.

**The same, earlier.** A simulation with nothing to put can end before the trainer has imported PyTorch. So a resumed run that has nothing to train on stays open until a trainer has joined, for up to ten minutes.

**Cost.** Such a resume lasts until a trainer has started.

**Test.** `test_a_resume_with_no_step_gives_its_trainer_the_model_and_time_for_its_results` in `tests/cli/test_last_exits.py`, and a story in `tests/cli/test_lifecycle.py`.
