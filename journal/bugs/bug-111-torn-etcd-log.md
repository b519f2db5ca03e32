# Bug 111: a torn write to etcd's log ended the run

**How it showed.** A power cut tore an entry 16 bytes in. The lone keeper said that etcd's data was lost, though etcd repairs such a tail by itself.

**Who found it.** Independent review and testing.

**Cause.** The keeper's own reader of the log took any frame whose first byte was there.

**Fix.** It checks the last records' checksums, and steps back to the last whole one (`storage/etcd/wal.py`). If etcd itself rejects a lone keeper's files three times, `status` has an error, and the files stay.

**Test.** `test_a_write_that_a_power_cut_tore_is_stepped_over_wherever_it_ends` and `test_a_lone_member_that_etcd_rejects_says_so_and_keeps_its_files`, in `tests/etcd/test_cold_start.py`.

**Tried by a second tester.** If a lone keeper's log was cut far behind its database, etcd ran but applied nothing, and nobody said so. After 10 s `status` and the log now do
(`test_a_lone_member_whose_log_is_far_behind_its_database_says_so`). It is a wait and no error, since etcd goes on by itself once its log has grown past the database.
