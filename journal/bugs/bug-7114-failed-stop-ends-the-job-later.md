# 7114: a `stop` that failed takes effect at the time limit

**Found** by independent testing, from a login node that could not reach the compute nodes. `stop` failed, the job ran on, and at its time limit it ended with no warning and no requeue, as COMPLETED.

**Cause.** `stop` leaves a mark for launchers before it calls a keeper. A launcher with a running simulation saw the mark, told nobody, and later took it for the run's end.

**Fix.** The mark now holds the stop's terms, and either launcher passes them on if the run is still open 3 s after it saw the mark. `stop` says that it is on record.

The other cure was to take the mark back when `stop` gives up. A `stop` that is interrupted would still leave it, and such a site would have no way to stop a run.

**Test.** `tests/cli/test_lifecycle.py` and `tests/slurm/test_usual_site.py`. **Cost:** none. An empty mark, as a full disk leaves, is a plain stop.
