# Bug N37: scores of a restore that was repeated were listed as undone

**How it showed.** A score given under a restore's number was dropped at the next restore of the same checkpoint, though those weights stood.

**Who found it.** The project's own documents.

**Cause.** Versions had the rule that a restore survives with its checkpoint, and scores did not.

**Fix.** Scores go by it too, in the ledger and in the leader's figures.

**Cost.** The log state has the last 16 restores.

**Test.** `tests/ledger/test_retrains.py`.
