# Bug 2050: over a split, keepers replaced each other every 3 s

**How it showed.** The leader reached two nodes, and the other keepers three. In 70 s there were 21 changes of leader, 322 versions and no commit.

**Who found it.** Independent testing.

**Cause.** A standby took over because more nodes called it. It then lacked the latest version, so the first took over again. Only the second rule remembered a term that had failed.

**Fix.** A keeper whose last term lacked the trainers, or the latest version, does not take over for more nodes either. That left 6 changes, since the rule for a slow leader had the same hole. Now there are 4, and both commits.

The opposite mistake was a lead: a keeper that had led while cut off from everybody counted as unfit for over two minutes, even to save the only holder of a version. Such a term no longer counts.

**Cost.** Each standby still tries once, for 3 s, every two minutes and `wait_for_node_s`.

**Tests.** `test_nor_do_keepers_that_reach_either_the_latest_version_or_the_most_nodes`, in `tests/protocol/test_partly_reached.py`, and the last in `test_election.py`.
