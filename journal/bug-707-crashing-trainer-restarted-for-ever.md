# Bug 707: a trainer that kept dying by a signal was restarted for ever

**How it showed.** A trainer aborted at its first batch, or was killed by one sample. The run drained for ever.

**Who found it.** Independent review and testing.

**Cause.** No signal, and no status above 128, counted as a failure.

**Fix.** A crash counts like any error. Being killed counts while the run drains, since nothing else would end it then.

**Cost.** A trainer that is killed four times in a row during the drain, each within a minute of its start, is given up. The sample that kills it is still served again, and costs the launch its training since the last commit.

**Test.** `test_a_trainer_that_always_dies_is_given_up` in `tests/cli/test_failures.py`.

**Tried by a second tester.** A trainer that took over a minute to reach each crash was never given up, and the run still drained for ever. Once every trainer has been restarted four times in the drain, `headrace run` now stops the run
when no version has come for 30 s, as a Slurm job does. The test is `test_a_drain_that_no_trainer_will_see_to_is_ended` in `tests/cli/test_last_exits.py`.
