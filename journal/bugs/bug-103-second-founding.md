# Bug 103: two empty keepers founded the run again

**How it showed.** A run began with two keepers of three. One of those lost its disk and the other was late, and the two empty ones trained from version 0.

**Who found it.** The project's own developers.

**Cause.** A majority of empty directories founded a cluster after 2 s of silence from the rest.

**Fix.** Founding needs every keeper's answer, or the operator's word ([bug 102](bug-102-old-disk-outvotes.md)), and no sign of an earlier founding ([bug 109](bug-109-lone-keeper-goes-back.md)).

**Cost.** A new run does not begin until all its keepers are up.

**Test.** `test_two_empty_disks_wait_for_the_third_and_found_nothing`, in `tests/etcd/test_cold_start.py`. In `tests/etcd/test_member.py`, two tests required that a majority found a cluster by itself. They now require that it waits, and one then gives the word.
