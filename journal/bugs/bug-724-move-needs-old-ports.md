# Bug 724: `move` hung if an old port was taken

**How it showed.** With another program on a run's old loopback ports, `headrace move` failed after a minute, and so did each later try.

**Who found it.** Independent review and testing.

**Cause.** Each member listened on all its former loopback addresses, and nobody noticed that it had exited.

**Fix.** In part. A lone member is called by nobody, so it no longer listens there. Several members still need their old loopback ports, since etcd calls those past any proxy. `move` now says at once that one is in use.

**Test.** `test_the_number_of_keepers_is_fixed_for_every_keeper_and_for_a_move`, in `tests/system/test_identity.py`.
