# Bug 607: one TLS handshake crashed etcd

**How it showed.** A stranger offered a chain with an Ed448 key, and Debian 12's etcd panicked (CVE-2024-24783). Repeating that stopped all training.

**Who found it.** Independent review and testing.

**Cause.** That package is built with Go 1.19, and it is the only etcd to be had where only Debian's packages and PyPI are.

**Fix.** Strangers no longer reach etcd. It listens on two Unix sockets in a private directory. `storage/etcd/doorman.py`, a small child of etcd's, holds the TCP ports, does the TLS handshake with OpenSSL, and carries the bytes of callers that have the run's certificate.
Either process ends when the other does. Nothing changed on the wire or on the disk.

**Cost.** One more process for each keeper, of about 15 MB, through which every swap and every message between members passes. A swap takes [half a millisecond longer](../cost-of-fixes.md). A keeper needs a temporary directory that it can write in.

**Test.** `tests/etcd/test_doorman.py`, first of all `test_a_certificate_that_crashes_go_never_gets_to_it`.

**Tried by a second tester.** Two things that had worked no longer did. With no room in any temporary directory, as when `/tmp` is on the disk that has filled up, etcd never started.
The doorman now tries its sockets in `TMPDIR`, `/tmp`, `/dev/shm` and `/var/tmp` in turn. And a port that is open on every address took only IPv4, where etcd's own had taken IPv6 too.
The tests are `test_etcd_starts_although_no_usual_temporary_directory_has_room` and `test_a_port_that_is_open_on_every_address_takes_ipv6_too`.
Pauses and kills of either process, a snapshot of 48 MB to a lagging member, `[::1]`, a host name and moves all held, and so did Debian 13's etcd 3.5.16.
