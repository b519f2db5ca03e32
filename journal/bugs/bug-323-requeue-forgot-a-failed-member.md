# Bug 323: a requeue forgot a member that had failed for good

**How it showed.** A member was given up, and Slurm requeued the job while the run trained on. The job saw the close through, and was COMPLETED.

**Who found it.** A tester from outside.

**Cause.** The failure was only in the batch script's memory until the close.

**Fix.** The record of [bug 315](bug-315-open-dashboard-missed-a-failure.md) ended that case. It still showed with a member that aborted and exited with 0, and when `headrace run` saw the close through.
So any launch that finds the run draining or closing takes over what the one before recorded of its simulation, in its first write (`launch/policy.py`).

**Cost.** `exits.json` gains two fields; an older one is read.

**Test.** `test_a_member_that_was_given_up_fails_a_job_that_is_requeued_while_it_trains_on` in `tests/slurm/test_jobs.py`, and
`test_a_launch_that_sees_a_close_through_answers_for_the_members_before_it` in `tests/cli/test_last_exits.py`.
