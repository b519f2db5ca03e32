# A resume forgot Lightning's best file

**How it showed.** Independent review and testing. A loss of 5.05 took the place of 1.01.

**Cause.** Lightning takes no scores from another folder, and its default folder is another in each process.

**Fix.** Lightning's default folders count as one. They are dropped only if their folder has been deleted, or [if the model has been replaced](bug-3030-best-file-of-a-replaced-model.md).

**Test.** `tests/system/test_frameworks_among_others.py`.

**What the first fix broke,** as independent testing found. A second stage with a folder of its own had to beat the first stage's scores, and saved nothing.
