# Bug 713: a keeper killed as its etcd first started never started again

**How it showed.** etcd was killed after making its log and before its first entry. It then ran for ever, knowing no member.

**Who found it.** Independent review and testing.

**Cause.** A log with no entry counted as a log.

**Fix.** It counts as none, so the directory is cleared, unless something shows that the run had begun.

**Test.** `test_a_member_killed_before_its_first_entry_starts_again`, in `tests/etcd/test_cold_start.py`.
