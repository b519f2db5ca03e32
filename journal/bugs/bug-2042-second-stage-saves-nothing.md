# Bug 2042: a second stage under another logger saved no checkpoint

**How it showed.** A run was resumed on a harder loss with `CSVLogger("finetune")`. It had to beat the first stage's scores, and wrote no file.

**Who found it.** Independent testing.

**Cause.** [The fix of 3004](bug-3004-resume-forgets-the-best-file.md) took every folder that Lightning derives for one.

**Fix.** Two such folders are one only if they differ in nothing but a version that the logger chose itself.

**Cost.** None.

**Test.** `test_the_best_file_outlasts_a_resume_into_another_folder`.
