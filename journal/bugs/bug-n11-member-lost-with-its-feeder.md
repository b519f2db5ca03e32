# Bug N11: a member whose samples a requeue lost was not run again

**How it showed.** An ensemble's simulation job was requeued beside a training that went on. A member that had exited with 0 stayed finished, though its feeder had dropped its samples.

**Who found it.** The project's own documents.

**Cause.** Beside the same training the notes were not checked at all, because samples that wait in a stager would have counted as lost.

**Fix.** They are checked against the live ledger, in which only a sample that has met with a mishap, or a rank whose records lack their end, counts against its member.

**Cost.** A requeued simulation job reads the ledger once.

**Test.** `test_beside_the_same_training_only_a_member_whose_samples_were_not_sent_is_run_again` in `tests/cli/test_ensembles.py`.
