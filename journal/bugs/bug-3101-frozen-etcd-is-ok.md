# Bug 3101 (K1): a keeper was `ok` while its etcd was frozen

**How it showed.** 20 s after SIGSTOP to a standby's etcd, `status` showed three keepers as `ok`.

**Who found it.** The project's own journal, and then independent testing.

**Cause.** A member counted as a voter for as long as its process lived. Nor did a heartbeat say whether old segments were missing.

**Fix.** Each keeper reads from its own member once a second, and when `status` asks: see [the design](../fresh-evidence.md). One whose read fails is `unknown`, and after 3 s `etcd_down`.

**Cost.** One connection for each keeper, and one read of a count each second.

**Test.** `test_a_keeper_whose_etcd_does_not_answer_is_never_ok`, in `tests/protocol/test_keeper_health.py`, and `test_a_frozen_member_fails_its_keepers_own_read`, in `tests/etcd/test_member.py`.
