# Bug 826: a cut among stagers undid a decided version

**How it showed.** Four stagers in two rows were cut between the columns just as a version was decided. Every process lived, and yet that version was undone.

**Who found it.** The project's own developers.

**Cause.** Two rows whose owners each had their slices counted as two copies, so a version could be decided before any one stager had the whole mean. The cut left each side with half.
Two whole copies were no better if neither stager had a trainer.

**Fix.** The leader also waits until a stager with a replica has all of the mean (`Copies.is_at_hand`). A cut before that only costs an attempt. After it, that replica can apply the version, whatever is cut.
Waiting for the cut to heal would also have kept the version, but would have stopped training for as long as the cut lasts.

**Cost.** Speed, in grids of several rows: the mean's last hop along a row no longer overlaps the swap in etcd. If three or more stagers own slices and none of them has a trainer, a round also waits for up to one heartbeat.

**Test.** `tests/protocol/test_mean_out_of_reach.py`, and `test_a_cut_while_the_mean_is_spread_undoes_no_version` in `tests/simulator/test_cuts.py`. That replaces a test which required the version to be undone.
The model has no cuts between stagers, and allows the earlier decision too, so it is unchanged.
