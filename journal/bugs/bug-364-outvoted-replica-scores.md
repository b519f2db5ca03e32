# Bug 364: an outvoted replica's held-out loss counted for the sound version

**How it showed.** One trainer of three took a wrong step, and evaluated before it was outvoted. That loss was pooled with the others', for good.

**Who found it.** Independent review and testing.

**Cause.** A score was filed under its version's number alone.

**Fix.** A score has its replica's digest. The stager keeps it until the version's digest is on record, and drops it if the two differ, so the live figures are right too. The ledger compares them again, for a stager that missed the version, or a record that was overruled later.

**Cost.** One more field in `Evaluated`; older runs are read as they are. A score is filed up to a round later. An overruled version may have no score.

**Test.** `test_an_outvoted_replica_does_not_score_the_version` in `tests/protocol/test_last_score.py`, and `test_a_score_with_another_digest_than_its_versions_is_left_out` in `tests/ledger/test_held_out.py`.

## The live figures could still have a wrong score

**How it showed.** A second tester cut a stager off just after its trainer had scored a wrong step. The stager never heard that version's digest, and `status` pooled the score with the sound ones. A score of a version that was overruled later stayed too.

**Cause.** Only the ledger compared the digests a second time. The leader took every score that was filed.

**Fix.** The leader compares them too, before a score enters the status or the charts. If neither it nor the stager has the version's digest, the score goes only into the ledger. A commit that overrules a version takes its score out of both.

**Cost.** One more field in `Evaluated`. After a change of leader, the live loss may lack the sound score of a stager that missed the vote. In a long run an overruling takes a whole point off the chart, with the neighbours that were pooled in it.
TensorBoard keeps a point that was written before the overruling, until its files are written afresh.

**Test.** The last two in `tests/protocol/test_last_score.py`.

**Tried by a second tester, again.** With real processes, a lone trainer scored a wrong step, and two that returned overruled it, with and without a restart of the keeper between. The point left the chart, the ledger had none, and both had as many sound ones.

**What is left.** `headrace tensorboard --watch` kept the wrong point in both runs: `tests/known/admitted/tensorboard_keeps_an_overruled_score.py`. No mend was tried.
An event file can take back only all that follows a step, under every tag. Writing a score only once its version is committed would hold every one back for a checkpoint's interval.

**Ended.** Nothing is overruled any longer, so no score is taken back. See [two computations](../two-computations.md).
