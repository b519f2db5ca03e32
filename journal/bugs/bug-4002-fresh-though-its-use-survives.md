# Bug 4002: a retrain served samples as fresh whose use survived

**How it showed.** After a resume and a retrain from the middle of the first job, samples from before that checkpoint came as fresh again. The audit passed.

**Who found it.** Independent review and testing.

**Cause.** A saved block had only its last use. The audit excused every sample of an earlier job.

**Fix.** A saved block has each use, with its range. The audit excuses only a sample with a use that a save may have held and a retrain has undone.

**Cost.** About 8 bytes of a file for each use. Files of format 6 still have only the last, so for uses from that time the serving and the excuse stay as they were.

**Test.** `tests/histories`, whose random histories go back to checkpoints of earlier jobs, and `tests/ledger/test_retrains.py`.
