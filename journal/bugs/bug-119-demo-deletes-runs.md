# Bug 119: a second demo deleted the user's runs

**How it showed.** `headrace demo runs`, a run of the user's in `runs/mine`, and `headrace demo runs` again: the user's run was gone, without a word.

**Who found it.** Independent review and testing.

**Cause.** A mark in the directory was taken as leave to remove all of it.

**Fix.** The demo removes only the names that a demo writes. It dates its mark as it ends, and refuses if any of those files is newer, since somebody has then worked on in the demo's run.

**Cost.** After a demo that was killed outright, the user must remove its directory.

**Test.** The two tests of the demo in `tests/cli/test_users_files.py`. The demo's own test in `tests/cli/test_verbs.py` holds the list of names against what a demo writes.
