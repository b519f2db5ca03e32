# A field was named after its rank (8105)

**Found by** independent review and testing.

**How it showed.** `u_{rank}_%T.npy` gave the fields `u_0` and `u_1`.

**Cause.** The name was taken after the marks had been filled in.

**Fix.** It is taken from the pattern as typed, without the marks. See [the design](../replay-only-reads.md).

**Test.** `test_every_way_of_saving_gives_the_same`, the ways named after their rank.

**Cost.** A file of kinds that took `u_0` must take `u`.
