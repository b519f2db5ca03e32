# Bug 2001: two jobs with no replay deleted the saved samples unread

**How it showed.** After two jobs with `replay_share = 0`, the used samples of the job before them were gone.

**Who found it.** Independent review and testing.

**Cause.** Old files were kept only if one that was read had used samples. The second job never opened the oldest.

**Fix.** Every save in the record is read, and a file counts as drawn from only if the stager took all that it has: see [bug 1002](bug-1002-kill-after-a-retrain.md).

**Cost.** Each such job reads the kept files again. Saves that fail one after another are all kept, where only two were.

**Test.** `tests/histories`, whose random histories have jobs with no replay.
