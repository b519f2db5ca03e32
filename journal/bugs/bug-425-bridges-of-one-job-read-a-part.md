# Bug 425: in an ensemble that is one job, bridges read only a part of each member's stream

**How it showed.** A wrapper gave each of two members a stream of its own, and two bridges to each. Half of the tiles were never offered, and nothing said so.
With `--ranks 2`, the second member's bridges were refused.

**Who found it.** Independent review and testing.

**Cause.** With no `{rank}` in the name, the rows were split over all the ranks of the job.

**Fix.** Where a member is named, a stream is shared by at most its ranks. Where none is, `--ranks` says how many bridges in a row share one.
Without it, a job of several members is refused: one bridge cannot tell a stream for each member from one for all.
`Producer.rank` stays the number that the program was given, as the guide to ensembles says, since programs seed with it. Its docstring said otherwise, and is corrected.

**Cost.** A job whose members do share one stream must now give `--ranks`.

**Test.** `test_the_bridges_of_each_member_of_one_job_share_all_of_its_stream` and the one after it, in `tests/bridge/test_pairs.py`.
