# What was never written was trained on (4108, K12)

**Found by** independent review and testing; the K number is from the project's own documents.

**How it showed.** A refined level in openPMD's HDF5 gave tiles of old memory, some of it another field's values. A virtual dataset whose source lacked chunks or the dataset gave zeros, as did a `time` or parameters that a killed writer had not reached. The status was 0.

**Cause.** Only plain fields were checked, and a virtual one only for its files' names. openPMD-api calls every cell of an HDF5 dataset written.

**Fix.** Every HDF5 read goes through `CheckedDataset`, which follows sources and external files, and looks for fill values. See [the design](../replay-only-reads.md).

**Test.** `tests/replay/test_holes.py`.

**Cost.** A dataset that is sparse on purpose is refused. One with a fill value is compared with it in each read.
