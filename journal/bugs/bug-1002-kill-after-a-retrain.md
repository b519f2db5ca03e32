# Bug 1002: after a retrain and a kill, the save was not loaded, and then deleted

**How it showed.** Of 640 saved samples none was served after the kill, and none was on disk after the next close.

**Who found it.** Independent review and testing.

**Cause.** A load dropped each block whose use a retrain had undone, and still counted the file as loaded.

**Fix.** A load takes every sample, and those with no use in the history wait to be served as fresh. If they do not all fit, used and undone blocks compete by the same random key. The record of a close says which files a whole save has drawn from, and only those are deleted.

**Options and wrong guesses.** Replaying such samples without calling them fresh would train on some that the ledger calls rolled back. Only the ledger's receipts tell the two apart, and no stager reads those.

**Cost.** A file cannot know of a use that came after it. So after a kill, a saved sample that had been served again is served as fresh once more, under the exception in I13. A stager now reads all of its share of the files, where it stopped once its reservoir was full, so a job on far fewer nodes loads for longer.

**Test.** `tests/histories`, whose random histories kill a job after a retrain.
