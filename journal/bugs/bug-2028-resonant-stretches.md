# Bug 2028: with sparse pairs, a member had nearly all held out, or none

**How it showed.** With a pair every 1,220 steps and stretches of 2, one member of eight had 87 of 120 held out, and seven had none.

**Who found it.** Independent review and testing.

**Cause.** Stretches turned by the golden ratio, on the belief that every stretch has puts. Intervals that are Fibonacci numbers come to almost whole turns.

**Fix.** From the 1,000th on, a stretch turns by its number's digits, as [single steps do](bug-832-resonant-interval.md). An earlier run keeps its steps, under the draw `lattice`: its keepers' notes say so, and so does `format = 6` where no note is in sight.

**Pairs across an edge.** Sparse pairs such as steps 99 and 100 of every hundred were held out only if both stretches were. With stretches of 2, as in the guide, that is half of all sparse patterns, such as Fortran's 1 and 2.

| Option | |
|---|---|
| Edges fixed just past the middle | Keeps those two patterns whole, and loses another. |
| Edges at random in a stretch's second half | Spares pairs on round steps, but a stretch of 2 has no such room. |
| Leave out half of the edges | Cuts nothing that is whole today, but stretches are then twice as long as the user asked, and half of such pairs are still cut. |
| Move every edge by itself | Lengths would vary from 1 to twice the setting. |
| **Move each stretch that is drawn, whole, by a random part of its length** | Each step's chance stays exact, and every pattern loses what dense pairs do, which the documents already gave as the cost. |

Of 1,000 such pairs at a share of 0.1 and stretches of 10, 91 are now held out and 25 dropped; a fifth was dropped before. The price is that sparse pairs on round steps, which lost none, now lose as many: 2% there, and 10% with stretches of 2.
Runs of format 7 keep their steps, under the draw `aligned`. The outside judge took stretches to lie on a lattice. It now asks that each has just its length, wherever it begins.

**Cost.** Two late stretches in a row can now both be held out. An earlier run with no `format` needs `held_out_draw` on machines that see no keeper's directory.

**Test.** `test_no_interval_between_stretches_holds_out_nothing_or_most`. `test_the_stretches_of_format_6_stay_on_their_lattice` has the steps that cc3b1b97 draws.
