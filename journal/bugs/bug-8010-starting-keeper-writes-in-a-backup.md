# Bug 8010: a starting keeper wrote in a backup

**How it showed.** A backup was moved into a keeper's place while that was asking etcd for its version. The keeper wrote its certificates there. The project had admitted it.

**Who found it.** Independent review and testing.

**Cause.** The keeper's own files went by a descriptor of the directory that it had locked. etcd's supervisor and client still went by the path.

**Fix.** They are given the same `PinnedRun` as the rest, so that every path below the keeper's directory goes by the descriptor, in etcd and its doorman too.

**Cost.** None.

**Test.** `test_a_member_writes_nothing_in_a_backup_that_is_moved_in_while_it_looks_for_etcd`, in `tests/etcd/test_member.py`.
