# Bug 2028: with sparse pairs, a member had nearly all held out, or none

**How it showed.** With a pair every 1,220 steps and stretches of 2, one member of eight had 87 of 120 held out, and seven had none.

**Who found it.** Independent review and testing.

**Cause.** Stretches turned by the golden ratio, on the belief that every stretch has puts. Intervals that are Fibonacci numbers come to almost whole turns.

**Fix.** From the 1,000th on, a stretch turns by its number's digits, as [single steps do](bug-832-resonant-interval.md). An earlier run keeps its steps, under the draw `lattice`: its keepers' notes say so, and so does `format = 6` where no note is in sight.

**What else was considered.** **One case is left.** Sparse pairs that always lie across an edge, such as steps 99 and 100 of every hundred, are held out only if both stretches are. Edges that shift at random would end that, but would cut up to half of the pairs that begin on round steps, which are whole today. Edges fixed just past the middle would keep both patterns whole, and lose another. Neither was built.

**Cost.** Two late stretches in a row can now both be held out. An earlier run with no `format` needs `held_out_draw` on machines that see no keeper's directory.

**Test.** `test_no_interval_between_stretches_holds_out_nothing_or_most`. `test_the_stretches_of_format_6_stay_on_their_lattice` has the steps that cc3b1b97 draws.
