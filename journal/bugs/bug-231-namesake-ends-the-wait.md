# Bug 231: a machine with the same host name ended the wait for a paused one

**How it showed.** Two trainer machines were both called `localhost`. A pause of the one with the only replica undid its training within seconds.

**Who found it.** An independent tester.

**Cause.** Any answering stager of a node's name was taken for that node's restarted stager.

**Fix.** A name that two stagers have had at once speaks for no node, so the wait runs its full time.

**Cost.** On such machines, a dead trainer's node is awaited for `wait_for_node_s` even after its stager is back. A leader knows only of the names that it has itself heard twice.

**Test.** `test_a_stager_does_not_speak_for_another_machine_of_the_same_name` in `tests/protocol/test_busy_trainer.py`.

## Machines that were never heard together

**How it showed.** If the second machine's stager came only after the first had fallen silent, or the leader changed, it still passed for the first one's successor.

**Fix.** A node is now its name together with its address (`Member.node`), also in the log state's `lost_nodes`. That replaces the rule above, and its cost.

**Cost.** A node that comes back under another address is awaited for `wait_for_node_s`, like one with another name. So is, once, a node that was noted as lost before this change. `status` shows both name and address.

**Test.** `test_nor_does_one_that_was_never_heard_together_with_it`, beside the other.

**Tried by a second tester.** It held with two stagers called `localhost` in two network namespaces, the second started after the first was frozen. Nothing was undone after a pause of over 40 s, also if all keepers were restarted in it.
A stager that was killed and started again at its own address ended the wait.
