# `SavedSamples` underweighed an era of which an earlier job's file was kept

**Who found it.** Testing of the fixes of bequests and of forgetting.

**How it showed.** Half of the first job's steps were forgotten in the second, and two of three stagers left. One of the first job's files was therefore kept. Its 2,560 sound samples counted as 1,945, by the sum of the inverses of `@chance`.

**Cause.** All saved samples, forgotten or not, were set against the era's count. That is right for a `forget` after the close. The count had already lost those forgotten before it, which the old file still had.

**Fix.** Only the last job's files say what share of the count is forgotten.

**Cost.** None.

**Test.** `tests/trainer/test_saved_shares.py`.
