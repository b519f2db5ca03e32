# Bug 355: a launch took an interrupted one's last versions for its own training

**How it showed.** After Ctrl-C, a second launch that trained nothing exited with 0 though its rank was never heard. With a broken trainer, it ran the whole simulation.

**Who found it.** An independent tester.

**Cause.** The launch compared versions with the one on disk as it began. After a crash that is some versions behind etcd.

**Fix.** An update is the launch's own only if a later term decided it, which its attempt's number shows.

**Test.** `test_versions_that_only_etcd_had_at_a_crash_are_not_the_next_launchs_training` in `tests/cli/test_last_exits.py`.

**Tried by a second tester.** A trainer that failed in its loop, and so had caused a restore, was still started again and again. The restore lowered the count of used samples,
and any change of that was taken for training. Now only a rise is: `test_samples_that_a_restore_takes_back_are_not_a_launchs_training`.

**Tried by a second tester, again.** A trainer that failed in its loop was started only once in a resumed launch, both after a close and after a crash.
