# Bug 223: a launcher dropped the backlog while its own trainer was starting

**How it showed.** With `simulation.ranks` at 0, a trainer took over 30 s to start, or to start again, after the simulation's end. All that was staged was dropped, with exit 0.

**Who found it.** A tester from outside.

**Cause.** The launcher could end the stream only by a stop, and every stop had a patience.

**Fix.** A stop with no patience named ends the stream just as its last rank would. The launcher names one only once nobody is left to drain it.

**Cost.** `Stop.patience_s` may be `None`. A training program that never makes a `Trainer` now holds such a run open, as it always did with `ranks` set; `status` says that there is no trainer.

**Test.** `tests/protocol/test_ending_the_stream.py`, and `test_the_end_of_the_simulation_sets_no_limit_on_a_trainer_that_is_still_starting` in `tests/cli/test_launcher_limits.py`.

**Under Slurm** the job did the same. Its nodes now leave a note for each trainer that has exited for good or keeps dying in the drain, and for each stager that keeps failing. The job names a patience only once no trainer is left.
The test is `test_the_drain_waits_for_a_trainer_that_is_starting_but_not_for_one_that_has_gone` in `tests/slurm/test_endings.py`.
