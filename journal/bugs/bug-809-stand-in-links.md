# Bug 809: a stager that stood in for most of its row linked to nearly every other

**How it showed.** With all but one of a row paused, the last had about as many sockets as there were stagers. By the routes alone, at 512 stagers it had 511 peers.

**Who found it.** The project's own developers.

**Cause.** Each empty place's slices were spread over all who were left in the row, and a column's roots are spread down that column. So a stand-in for k places linked to k whole columns.

**Fix.** Two rules in `Routes` (`core/layout.py`). A row's members are shared out among its empty places, so that each stands in for one. That needs half of the row.
While any row has fewer, each column's slices all go through one root, in a row that has enough. A stand-in then has one more link for each place.

| Most sockets of any stager or keeper, 512 simulated stagers | |
|---|---|
| Calm | 88 |
| Half of a row paused | 121 |
| All but one of a row paused | 103 |

`python -m tests.simulator.test_sockets 512` repeats that, in nine minutes.

**Cost.** While a row is more than half missing, a large model's roots each move about three times as many bytes as usual, by the routes alone. With none or one missing, the routes are as they were.
Stagers work the routes out for themselves, so all must run the same code.

**Test.** `tests/simulator/test_sockets.py`, at 128 stagers, and `test_stand_ins_need_few_peers_however_much_of_their_rows_is_missing` in `tests/core/test_layout.py`, at 512.
