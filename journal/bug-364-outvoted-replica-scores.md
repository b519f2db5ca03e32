# Bug 364: an outvoted replica's held-out loss counted for the sound version

**How it showed.** One trainer of three took a wrong step, and evaluated before it was outvoted. That loss was pooled with the others', for good.

**Who found it.** Independent review and testing.

**Cause.** A score was filed under its version's number alone.

**Fix.** A score has its replica's digest. The stager keeps it until the version's digest is on record, and drops it if the two differ, so the live figures are right too. The ledger compares them again, for a stager that missed the version, or a record that was overruled later.

**Cost.** One more field in `Evaluated`; older runs are read as they are. A score is filed up to a round later. In those two rare cases the live figures may include a wrong score, and an overruled version may have none.

**Test.** `test_an_outvoted_replica_does_not_score_the_version` in `tests/protocol/test_last_score.py`, and `test_a_score_with_another_digest_than_its_versions_is_left_out` in `tests/ledger/test_held_out.py`.
