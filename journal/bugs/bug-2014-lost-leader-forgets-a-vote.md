# Bug 2014: a lost leader forgot a version that all had confirmed

**How it showed.** The leader died with four nodes of five, and all 63 versions since the commit were undone, though the fifth trainer held them.

**Who found it.** Independent review and testing.

**Cause.** A settled vote is only in the leader's memory until the next version. The next leader found one ballot, from a replica with no copy.

**Fix.** With the copy of [bug 2016](bug-2016-no-copy-in-large-runs.md), the survivor repeats its step, and the new leader takes that.

**Cost.** As there.

**Test.** `test_a_confirmed_version_outlives_its_leader_and_all_nodes_but_one`.
