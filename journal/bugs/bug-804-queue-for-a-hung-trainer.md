# Bug 804: a stager's queue for a hung trainer had no bound

**How it showed.** While one trainer hung and another trained on, the stager queued about 100 bytes for it with each version.

**Who found it.** Independent review and testing.

**Cause.** It was sent a `StartBy` for each version and a `Committed` for each commit, whether or not it was reading.

**Fix.** A trainer that has been silent for `lost_after_s` while it owed an answer gets neither. It gets the latest of each with the first assignment after it is heard again. The commit that it waits for to leave, and the last one, are sent in any case.

**Cost.** After such a silence, `trainer.committed` may be out of date for a heartbeat.

**Test.** `test_nothing_piles_up_for_a_hung_trainer_and_it_is_told_the_latest_when_it_wakes` in `tests/protocol/test_session.py`.

**Tried by a second tester.** A trainer that validated through a commit, and closed while the keepers were down, waited for a commit that its stager knew of. Before the fix it had left after 8 s.
A silent trainer is now told of commits until one covers every version that it has been sent, which is a bounded number.
The test is `test_a_hung_trainer_is_told_of_the_commit_that_saves_its_version_since_no_later_assignment_may_come`.
