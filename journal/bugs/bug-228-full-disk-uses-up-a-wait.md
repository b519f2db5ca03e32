# Bug 228: a keeper's full disk used up the wait for a trainer's node

**How it showed.** The only keeper could not write, and the only trainer's stager was restarted. The trainer lived, but its work was undone after `wait_for_node_s`.

**Who found it.** An independent tester.

**Cause.** A new stager can answer only once its layout is published, which needs a segment. The node's wait ran meanwhile, and a restore needs only etcd.

**Fix.** The wait stands still while the node's stager has joined and its layout is not published.

**Test.** `test_a_node_is_not_given_up_while_full_disks_keep_its_new_stager_out` in `tests/protocol/test_busy_trainer.py`.
