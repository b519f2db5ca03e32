# Bug 2031: a stop had a healthy stager declared lost

**How it showed.** With 300,000 small puts unseen, a stager fell silent at the close. Its samples were reported as `lost`, and none was saved.

**Who found it.** Independent review and testing.

**Cause.** It dropped all its blocks in one turn of its loop. So did the thinning of a backlog, a burst or arrears, `max_age_s`, and the setting apart of arrears.

**Fix.** Each of those is a *chore* (`stager/samples/unseen_buffer.py`), done 4,096 blocks at a time, with messages answered in between. No batch is drawn meanwhile, and the stager signs off only once it is empty.

**Cost.** 2 ms for each 4,096 blocks.

**Test.** `tests/stager/test_unseen_buffer.py`.
