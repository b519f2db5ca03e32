# 8043: a copy of a live run cannot be resumed

**How it showed.** `cp -a` or `tar` of a live run with three keepers, put back whole: the keepers refuse with "etcd has forgotten part of this run", 6 times in 6. cc3b1b97 does the same. No document said when a backup must be taken.

**Who found it.** An independent tester of the operator's tools.

**Cause.** The copy is not of one moment, so etcd's files are older than `head.json`. That is also what an etcd that has lost confirmed writes looks like, and invariant I1 refuses it.

**Fix.** None. The reference now says how to take a backup.

**Options and wrong guesses.** Letting the newer `head.json` win needs a way to found etcd again from it, on the operator's word, and files that the copy missed would still be lacking. That is a new command, and was not tried.

**Test.** `tests/known/faults/copy_of_a_live_run_cannot_resume.py`, which is expected to fail.
