# Bug 3007: a job that finished on fewer ranks failed

**How it showed.** A node died, its neighbours aborted their Producers, and the simulation finished on two ranks of three. The job failed: "rank 2 aborted its Producer".

**Who found it.** Independent review and testing.

**Cause.** Each rank's latest life in the launch was judged, and rank 2's belonged to the start that had been replaced.

**Fix.** `starts.json` has the size of the latest start and of the largest. Ranks between the two are not judged, by the job itself, by a training's job or by an attached run.

**Not chosen.** To judge only lives that the ledger first named after the last start. With two jobs, it may hear of an old life much later.

**Cost.** Two more fields in `starts.json`.

**Test.** `test_only_ranks_that_the_latest_start_did_without_are_left_out` in `tests/cli/test_outcome.py`.
