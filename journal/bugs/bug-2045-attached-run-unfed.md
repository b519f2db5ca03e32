# Bug 2045: an attached run got no samples once the first training's job had gone

**How it showed.** With a job for each side, the simulation went on, and fed nobody.

**Who found it.** Independent testing.

**Cause.** Feeders end at the first run's close, and the simulation's job started new ones only while that run was open.

**Fix.** It also starts them while another run is attached, unless the first was stopped.

**Cost.** What is put between the first run's stop and the new feeders' start is still dropped. With no first training, the simulation's job takes 15 s longer to end.

**Test.** `test_a_simulations_own_job_feeds_an_attached_run_after_the_first_training_has_gone` in `tests/slurm/test_attached_job.py`.

**Ended** by [jobs that are told](../jobs-are-told.md).
