# Bug N36: samples stayed `used` after `replace_weights`

**How it showed.** The ledger called samples used that the new weights had never seen.

**Who found it.** The project's own documents.

**Cause.** The new version was recorded as following the one before it.

**Fix.** It is recorded as a retrain from a file is, though it dismisses nobody and takes no retrain's number. So the ledger, the reservoirs, the scores and `best` all leave the earlier versions out.

**Cost.** The abandoned checkpoint is kept. Replacements that earlier releases made are read as they were.

**Test.** `tests/protocol/test_replaced_weights.py`.
