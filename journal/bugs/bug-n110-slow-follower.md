# Bug N110: one slow follower slowed all below it

**How it showed.** By reading: only silence cost a follower its place, so a slow one at the top of the tree set everybody's pace. The simulator bore that out.

**Who found it.** The project's own documents and journal.

**Fix.** A parent finds a child slow if it lags behind what could be sent for a second, plus the file's time at 20 MB/s. It drops that child once, which frees those below, and from then on gives its place to any newcomer that is not slow.
If the parent's own link is slow, every child would be dropped in mid-file. So its patience doubles with each in a row, and none is dropped twice.

**Other options.** A follower cannot judge itself: all below a slow one see the same pace.

**Cost.** Those below ask for a place again, once for each level that the slow one sinks. One that is just within that time still sets their pace.

**Test.** `test_a_slow_follower_sinks_until_it_holds_up_no_other` in `tests/simulator/test_followers.py`. It was not tried on real processes.

**One that is slow only in sending** passed that test, since its parent sees only what it receives. But it has the evidence itself: its patience doubles with each child that proves slow in a row. After two it tells its parent (`Following.sends_slowly`),
which treats it as a slow child until that word is taken back. A sound follower with two slow children says so too, and loses only its place. One that has a single child cannot tell whose fault it is, and stays.
`test_so_does_one_that_is_slow_only_in_sending` shows it, in the simulator.
