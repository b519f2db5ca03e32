# Bug 8011: `move` needed the ports that it was to leave

**How it showed.** A copy of a run with three keepers on one machine could not be moved while the original ran, nor a run whose ports a stranger had taken. The failed move then kept the run from starting.

**Who found it.** Independent review and testing.

**Cause.** Members must meet at their old addresses to vote on the new ones. A proxy stands in for those, but etcd calls a loopback address past any proxy.

**Fix.** If such a port is taken, the move is made in a network namespace of its own (`storage/etcd/own_network.py`). If the machine allows none, it is refused before anything is marked. Forcing one member to found a new cluster would need no port, but drops entries that it has not seen committed.

**Cost.** One more process, in that case alone.

**Test.** `test_a_move_needs_no_port_that_it_leaves_or_else_changes_nothing`, in `tests/etcd/test_move.py`.
