# Bug 348: a paused job opened a run that another job had ended

**How it showed.** A job waited in Slurm's queue after its time limit. A second job went on with the run, and `headrace stop` ended it. The first then got nodes, and trained on.

**Who found it.** An independent tester.

**Cause.** A requeued job passed for a new one whenever the last launch was another's. That was meant for one that had never run.

**Fix.** A job that finds its own earlier start in `jobs/` is not new, so it heeds a stop or a close for good.

**Test.** `test_a_paused_job_does_not_open_a_run_that_another_launch_has_seen_to_its_end` in `tests/cli/test_last_exits.py`.

**After a local launch.** A second tester saw that `headrace run` left a paused job's mark in place, so that job would still open the run. A local launch now removes it at its close.
