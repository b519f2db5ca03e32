# Bug 231: a machine with the same host name ended the wait for a paused one

**How it showed.** Two trainer machines were both called `localhost`. A pause of the one with the only replica undid its training within seconds.

**Who found it.** An independent tester.

**Cause.** Any answering stager of a node's name was taken for that node's restarted stager.

**Fix.** A name that two stagers have had at once speaks for no node, so the wait runs its full time.

**Cost.** On such machines, a dead trainer's node is awaited for `wait_for_node_s` even after its stager is back. A leader knows only of the names that it has itself heard twice.

**Test.** `test_a_stager_does_not_speak_for_another_machine_of_the_same_name` in `tests/protocol/test_busy_trainer.py`.
