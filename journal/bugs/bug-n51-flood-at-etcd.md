# Bug N51: a stranger's flood pushed true callers out of etcd's door

**How it showed.** The doorman keeps 256 callers that are not yet proved, and each newcomer pushed out the oldest, whoever's that was.

**Who found it.** The project's own documents: see [bug 608](bug-608-crowd-stalls-etcd.md).

**Cause.** All callers shared the places alike.

**Fix.** A newcomer pushes out the oldest call of whoever has the most places. Each other machine counts as one, and so does this user on this machine, and all other users of loopback together.

**Cost.** One question to the kernel for each call.

**What is left.** A stranger on another keeper's machine shares that keeper's places, and one with hundreds of addresses has as many shares. The caller there is etcd, which can prove nothing before its handshake.
For the same reason a relay on a stopped member's port can still delay or cut traffic that it cannot read: etcd's TLS names no addresses. Neither was attempted.

**Test.** `test_a_strangers_flood_pushes_out_only_its_own_calls` in `tests/etcd/test_doorman.py`.
