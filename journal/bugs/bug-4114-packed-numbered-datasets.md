# Packed integers of numbered datasets were passed on (4114)

**Found by** independent review and testing.

**How it showed.** With `--group u_%T`, samples held 30,000 for 1.

**Cause.** The check looked for `u/scale_factor` by name, and such a dataset's attribute had another.

**Fix.** `CheckedDataset` asks the dataset itself, and a virtual one's sources. Packed values are refused, as they were elsewhere. See [the design](../replay-only-reads.md).

**Test.** `test_numbered_datasets_that_are_packed_are_refused`.

**Cost.** None.
