# Bug 1016: a script that failed in its loop cost saved samples

**How it showed.** After a retrain with a typo in its loop, five starts and a `stop`, 604 of the first job's 960 samples were left, and nothing said so.

**Who found it.** Independent review and testing.

**Cause.** A save left out samples that two trainers had died with, and still counted as having drawn from their file. A replay's third death also took its whole block out of the reservoir.

**Fix.** A save has them all, since the fault may be the script's. A replay that three trainers have died with is set aside beside the undone samples, so it is saved, and comes back with the next retrain. Other stagers still get no copy of a suspect.

**Cost.** A saved sample that really kills costs up to three deaths of trainers again in each job.

**Test.** `tests/histories/test_histories.py`: `test_a_failing_script_costs_no_saved_sample`.
