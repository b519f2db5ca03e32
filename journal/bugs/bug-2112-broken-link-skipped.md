# A linked step that was cut short vanished (2112)

**Found by** independent review and testing.

**How it showed.** Two of ten steps never came, with status 0 and no word.

**Cause.** h5py gives `None` for a link that it cannot follow, and the walk passed over that.

**Fix.** A broken link is refused if a step, or an array that is taken, may lie behind it. See [the design](../replay-only-reads.md).

**Test.** `test_a_broken_link_is_refused_if_it_is_needed`.

**Cost.** A linked dataset is opened for each read, so that an index may have more links than files can be open.
