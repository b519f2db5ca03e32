# Bug 832: at a few intervals between puts, too much is held out

**How it showed.** A simulation that puts at every 594th step had up to 38% of 200 outputs held out, for a declared 10%. Eight seeds of 100 held out over a quarter.

**Who found it.** An independent tester, who was checking the bound of a new test.

**Cause.** Since [405](bug-405-held-out-pairs.md), all ranks share one draw for a step. Steps are dealt among four lattices, and all those of a lattice that resonates with the interval share one fate.

**Fix.** Any lattice resonates with some interval, and independent draws are too uneven at the usual ones. A step from 1,000 on now turns by a sum over its decimal digits, each through a table of its own.
A round interval runs through all ten values of some digit, which lie one in each tenth of a turn. Any other interval meets the tables in no order, and fares about as with independent draws.
[The journal](../held-out.md) has the numbers. The same script now finds at most 14%.

**Cost.** The keepers' format is now 5, and the protocol 6. An older run that holds out single steps is read and audited by its own draw, and refused for a resume, which would train on what it held out.

**Test.** `test_no_interval_holds_out_much_more_than_independent_draws_would` in `tests/core/test_holdout.py`, where the bound for the intervals that resonated is now 25%, and was 45%.
For older runs, the test after it, and `test_a_run_that_drew_from_four_lattices_goes_on_only_if_it_holds_out_stretches`.

**Tried by a second tester.** A keeper that was started by hand marked its directory as of the new format before it refused the older run. The older version, to which it sent the user, then refused the run too.
`headrace move` left the same mark. Both now refuse first: `test_a_keeper_that_refuses_an_older_run_leaves_it_fit_for_the_older_version` in `tests/system/test_identity.py`.
