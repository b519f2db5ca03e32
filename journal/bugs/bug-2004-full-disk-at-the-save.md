# Bug 2004: a save that ran out of room was deleted whole

**How it showed.** With 200 MB free for a save of 256 MB, nothing was saved.

**Who found it.** Independent review and testing.

**Cause.** Any error removed the file.

**Fix.** The file stays, less its last 16 MB or its last quarter, so that keepers on that disk can record the close. Unfinished files of a save are loaded like the rest, since any first part is a fair draw. That also keeps what a killed or hung stager had written. The same case now saves 1,395 samples of 131 kB.

**Options and wrong guesses.** Ending the file properly and renaming it would need writes on a disk that has just refused one.

**Cost.** The disk is left nearly full.

**Test.** `tests/histories`, whose random histories close on a full disk.
