# Bug 7028: a bad sector killed a program that read saved samples or a file of weights

**How it showed.** SIGBUS, in `SavedSamples` or in the trainer of `retrain --from FILE`.

**Who found it.** Independent review, after [bug 7013](bug-7013-bad-sector.md).

**Cause.** Both mapped the file, where a read error is a signal.

**Fix.** `SavedSamples` reads just the sample's bytes, and raises an error that names the file. A file of weights is read through before it is mapped, so its bad sector fails the retrain with a sentence.
It was still mapped, or each teammate would hold the whole model. So a sector that read well, left the cache and then failed, all within one load, was still a signal.

**Cost.** A file is opened for each saved sample, and a file of weights is read once more.

**Tests.** A file that is cut short under an open dataset, in `tests/system/test_carry_over.py`; and `test_a_file_with_a_bad_sector_is_refused_before_it_is_mapped`, in `tests/trainer/test_sources.py`. Neither has a real bad sector.

**The rest.** The file is now copied into memory, once for a whole team, and that copy is mapped. So it is read once, by `read`. For the load's duration that takes as much memory as a retrain from a checkpoint does.
`test_a_file_that_goes_bad_during_its_load_does_no_harm` overwrites it after it was opened, which gave zeros for weights.
