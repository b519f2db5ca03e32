# Bug 6005: another user passed for a busy trainer

**How it showed.** A second user bound a dead trainer's socket name. After the next crash the leader waited half an hour for that "trainer".

**Who found it.** Independent review and testing.

**Cause.** A stager counted every seat to which it could connect, and an abstract name has no owner.

**Fix.** It asks the kernel whose the taken seats are (`transport/owners.py`), and leaves out other users'. The count still comes from connecting: a list can skip a row as it changes, and a trainer that is missed loses its training.
`count_ours`, which the roles use, would miss a trainer in a container whose processes the stager cannot see.

**Cost.** One list of the node's Unix sockets for each count, which is made only while a trainer may be unattached.

**What is left.** Linux names a Unix socket's user only since 5.3.

**Test.** `test_a_seat_that_another_user_holds_is_no_trainers` in `tests/hostile/test_other_user.py`.
