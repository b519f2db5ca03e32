# Bug 613: another user can take a stopped role's name

**How it showed.** A second user bound the socket name of a feeder that had stopped. The feeder then exited with an error at every start. That user got no data.

**Who found it.** An independent tester.

**Cause.** `Run.local_address` gives the same abstract name at every start, and such a name has no owner. A keeper's TCP ports can be taken in the same way.

**Fix.** A feeder or a stager that finds a stranger at its name listens at spare names until that one is free (`transport/role_names.py`). There is one for each second of the clock, made with the secret.
Ranks, in Python and in C, and trainers try the present second's after the usual name. A stranger can take only names that were bound before, and those are out of date within 3 s.
A second role of the same user is still refused: one that lacks the usual name puts up a mark, which counts only if this user holds it.

A name in a file was considered, but a put would then have to read a file system that may stall. A fixed list of names runs out, and a stranger can bury a random one in `/proc/net/unix`.

**Cost.** A rank with no feeder makes one more `connect` in each call. A role that is paused for over 2 s while it lacks its usual name cannot be called by newcomers until it goes on. A rank of an older release does not find it.

**What is left.** A keeper's ports. Other machines know a keeper only by the address in `run.toml`, and any user may bind a free port above 1023. Spare ports cannot help, since a stranger can take them all.
With three keepers the run goes on without that one, and `headrace move` gives it other ports.

**Test.** `tests/hostile/test_taken_names.py`.

**A limit.** It is now described with its remedy in [the reference](../../docs/reference/guarantees.md#strangers), and its script is gone.
