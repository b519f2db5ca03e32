# Bug 711: a keeper that was named by its host name could not be reached

**How it showed.** Debian and Ubuntu put `127.0.1.1 NAME` in `/etc/hosts`. The keeper listened there alone, and every other machine was refused.

**Who found it.** Independent review and testing.

**Cause.** Only etcd's addresses allowed for such a line. A stager or feeder beside a run's only keeper also gave out 127.0.0.1 as its address.

**Fix.** One rule in `transport/sockets.py`, for etcd too: a name other than `localhost` that leads to loopback is listened for on every address. A role that knows no other address for its machine gives out that name.

**Cost.** Such a run's ports are open to the network, as its name asks. Write `localhost` or `127.0.0.1` to keep them on one machine.

**Test.** `test_a_machines_own_name_that_leads_to_loopback_is_reached_from_elsewhere` in `tests/transport/test_links.py`.
