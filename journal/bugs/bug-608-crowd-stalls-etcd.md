# Bug 608: a crowd of silent callers stalled etcd, or left it deaf

**How it showed.** With more silent connections than etcd had descriptors, no version came after the leader died. A crowd that came and went left the peer port deaf for good.

**Who found it.** The project's own developers knew of the stall. Independent review and testing found the deafness.

**Cause.** etcd waits for ever for a handshake, and never accepts again after one failure.

**Fix.** The doorman of [bug 607](bug-607-handshake-crashes-etcd.md). It keeps at most 256 callers that are not yet proved, for at most 5 s, and a newcomer pushes out the oldest. The warning that advised a firewall is gone.

**Cost.** That of the doorman. A flood of over 256 new calls in the time of one handshake still keeps new callers out while it lasts, as it would at any port.

**Test.** `test_a_crowd_larger_than_etcds_limit_holds_up_no_takeover_and_no_return` and `test_strangers_that_keep_it_waiting_are_hung_up_on_and_nobody_else_is` in `tests/etcd/test_doorman.py`.
The second, and the bound on etcd's descriptors in `tests/hostile/test_strangers.py`, bring back what was weakened when the earlier defence was removed. They replace the test of the warning.

**Tried by a second tester.** Handshakes ran on the thread that carries swaps, and a stranger chose their cost: 60 ms for a chain of 450 certificates, or 150 ms for the group ffdhe8192.
Four callers at each peer port cut the swaps in 8 s from 338 to 16, the longest 2.2 s. Without a doorman there had been 266.
Now a handshake may have only 8 KB and only X25519, and proved callers are served between any two steps of others' handshakes. The same attack leaves 318.
The tests are `test_a_long_chain_is_refused_unread`, `test_a_caller_cannot_choose_a_dear_key_exchange` and `test_a_member_is_heard_ahead_of_a_crowds_handshakes`.
