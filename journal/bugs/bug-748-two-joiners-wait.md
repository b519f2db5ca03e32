# Bug 748: two keepers that joined at once waited for each other

**How it showed.** Three keepers of five ran, and the other two came without data at the same moment. Now and then neither got a vote, so the run had no keeper to spare. This was known as a delay of up to 29 s, but it need not end: in 5 of 79 starts neither voted within the 60 s that we waited. Both blamed strangers for their open connections, which were the keepers' own unanswered calls.

**Who found it.** The project's own developers. It also failed `test_a_majority_starts_the_run_only_when_told_to_and_the_rest_come_late[5]` now and then.

**Cause.** An etcd with no log opens its ports, asks its peers for the list of members, then asks every member for its version, and only then makes its log and answers. The first question ends after 10 s. The second has no deadline, so two joiners that ask each other both wait. Naming only live peers to a joiner would not help, since the second question goes to the cluster's own list. Nor would one learner at a time: a keeper that missed the founding is a voter already.

**Fix.** A joiner whose etcd has no log after 1 s calls the roll. If a keeper of a lower index runs an etcd with no log too, it ends its own and starts again. That fails the other's question, and the other goes on. An etcd with no log has neither voted nor acknowledged anything, so nothing is forgotten. Afterwards both voted in each of 143 starts, within 1.8 s at most; one gave way 3 times in all. Both counts are from four clusters at a time on four cores of a busy machine.

**Cost.** When two collide, one starts its etcd again, a second or two later. On a machine so slow that etcd needs over 1 s to make its log, it may do so needlessly, until the other has a log. No format or message changes.

**Test.** `test_two_that_join_without_data_at_the_same_moment_both_vote`, in `tests/etcd/test_member.py`. It pauses the member that both ask first until both have opened their ports, so they always collide.

**Tried by a second tester.** A joiner that needed over 1 s to make its log gave way for ever to a keeper whose etcd hung before opening its ports: 13 starts in 25 s and no log, where without the fix it had one in 3 s. The wait now doubles each time it gives way, and is 1 s again once it votes. So a slow joiner loses a few starts, and a repeated collision lasts longer. `test_a_slow_joiner_does_not_give_way_for_ever_to_one_that_hangs` shows it. Five founders that each took 3 s to start were each started once, and two such slow keepers that lost their disks both voted again. A move does not use this code.
