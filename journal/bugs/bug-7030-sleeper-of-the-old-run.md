# A stager that slept through one run's close stopped the next

**How it showed.** A run was begun again from its run.toml and secret. A paused stager of the old one woke, and no keeper of the new one led again.

**Who found it.** Independent testing. It was new since cc3b1b97.

**Cause.** It testified to commits that the new keepers lacked, and nothing said that those were another run's.

**Fix.** The commit pointer has a *founding*: the digest of the run's first segment, which takes no random draw and is the same in every backup. Stagers, trainers, feeders and followers are told it, and testify with it.
A run that has a commit ignores the word of another founding. Such a stager, feeder or follower is turned away, and waits until it is ended. Such a trainer gets an error from a new stager.
At first the stager was dismissed too. A second tester emptied the only keeper's disk while that node was paused, and the only copy of the model went with it.

Letting a testimony lapse with its witness would have passed the script too, but a witness that is only paused would then let old disks go on.

**What is left.** Before its first commit a new run cannot be told from the old one on emptied disks, so a sleeper that wakes just then still stops it, with an error that names it.
And if every disk is emptied while every witness is paused, the run begins anew, and only the witnesses' own logs say that they are left out.

**Cost.** One more field in the commit pointer and in five messages.

**Tests.** The two about an earlier run in `tests/protocol/test_witnesses.py`.
