# Bug 1014: an old disk could vote a second time

**How it showed.** It has not been seen on real processes.

**Who found it.** The project's own developers, by reasoning.

**Cause.** The first guess was the way back into a live quorum. That is safe: three of the other four commit an entry first, and one of them is among any candidate's voters. So that candidate's term has passed, or its log is too short.
The hole was in a start with no quorum. After 6 s more than a bare majority may start, if each majority among them has a longest log. A running member's log counted as it was at its start, unless that member had seen a quorum.
So one that had just won with an old disk's forgotten vote, and was then paused, did not keep the others from electing a second leader for its term. Three keepers had the hole too.

**Fix.** A running member says in the roll call whether its log has grown, as any vote makes it do. If one has, a doubtful log starts only in a bare majority, which has every running member.

**Cost.** A doubtful log's last file is read once more at a start.

**Tests.** `test_no_second_majority_may_start_beside_an_election_that_is_under_way` and the next, in `tests/etcd/test_cold_start.py`.
