# Bug 604: one message from another user blocked a put or a close, or froze a stager or a feeder

**How it showed.** Another user sent one of a node's Unix sockets a descriptor: a TCP socket with unsent data and `SO_LINGER`. Whoever closed that Unix socket waited for as long as the sender had chosen.

**Who found it.** Independent review and testing.

**Cause.** Anybody can call an abstract socket, and send before being accepted. Closing it closes what is unread in it, on the closing thread.

**Fix.** Nothing can be sent to a rank, in Python or in C: its connection is shut for reading before it dials, and its sign no longer listens. The sign now names a pipe, by which a late feeder sees the rank go, and its proof covers those numbers.
A trainer's seat is shut too. Sockets that must listen are closed by `transport/local.py`, which gives one with a stranger's bytes in it to a child, and kills that: an exiting process does not linger.
Sockets in a private directory would have been plainer, but a rank may share no `/tmp` with its feeder, and a put must not wait for the run's file system.

**Cost.** A rank holds one more descriptor. The sign's name changed, so a late feeder waits for the next put of a rank that was built earlier, or that has a PID namespace of its own. Each stranger who sends something costs a role one short-lived process.

**Test.** `tests/hostile/test_lingering.py`. `test_a_late_feeder_keeps_one_socket_for_each_rank_and_still_sees_it_go` now counts pipes too.
