# Bug 7012: one stuck refill blocked every other

**How it showed.** Of five keepers, one was started on a disk that was too small, and switched off. The next that got a new disk never voted again, and after one more loss three sound keepers could not commit.

**Who found it.** Independent review and testing.

**Cause.** etcd takes one learner at a time, and nobody removed that of a keeper which was gone. The second keeper had also given up its old member before it asked.

**Fix.** A keeper first waits for the learner's place, and changes nothing until it is free. After 8 s it removes the learner that is in the way, which has no vote to lose. It waits twice as long each time, so that two slow ones cannot keep each other out.

**Cost.** Such a refill begins 8 s later.

**Test.** `test_a_learner_that_never_catches_up_makes_way_for_the_next`, in `tests/etcd/test_member.py`.
