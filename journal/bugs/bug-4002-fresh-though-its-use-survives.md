# Bug 4002: a retrain served samples as fresh whose use survived

**How it showed.** After a resume and a retrain from the middle of the first job, samples from before that checkpoint came as fresh again. The audit passed.

**Who found it.** Independent review and testing.

**Cause.** A saved block had only its last use. The audit excused every sample of an earlier job.

**Fix.** A saved or copied block has each use, with its range. The audit excuses only a sample of which some close knew no use that is in the history.

**Wrong guesses.** The first form of that excuse also covered a sample that had been served again before the close, which an independent check caught. And copies between stagers at first had only the last use, though they are saved too.

**Cost.** About 8 bytes of a file for each use. Files of format 6 still have only the last, so for uses from that time the serving and the excuse stay as they were.

**Test.** `tests/histories`, whose random histories go back to checkpoints of earlier jobs, and `tests/ledger/test_retrains.py`.

**With no fault.** An independent check resumed a run on two stagers and retrained it: 960 of 960 saved samples were fresh twice, and none on one stager. I13 had that as an exception, and it is now listed with this bug.
`tests/known/faults/fresh_on_every_node_after_a_resume.py` shows it. No fix was tried.

**Ended** by [a later change](../saved-samples-are-not-fresh.md), whose tests have replaced its scripts.
