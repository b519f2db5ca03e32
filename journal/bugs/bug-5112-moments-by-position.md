# 5112: a retrain from a file gives a layer another's moments

**Found** by independent testing. A script that trained another layer of the same shape was retrained from a file of `export --optimizer`. That layer was committed with the first one's Adam moments and count of steps.

**Cause.** The file did not say whose moments they were, so they went by position, as in PyTorch. A checkpoint has the names.

**Fix.** The export, and the file that a trainer saves as it gives up, have the names too, and are sorted by the code that sorts a checkpoint's. A file without names still goes by position.

**Test.** `tests/trainer/test_sources.py`. **Cost:** one more key in the file, `optimized`.
