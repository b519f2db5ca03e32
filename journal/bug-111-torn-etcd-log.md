# Bug 111: a torn write to etcd's log ended the run

**How it showed.** A power cut tore an entry 16 bytes in. The lone keeper said that etcd's data was lost, though etcd repairs such a tail by itself.

**Who found it.** Independent review and testing.

**Cause.** The keeper's own reader of the log took any frame whose first byte was there.

**Fix.** It checks the last records' checksums, and steps back to the last whole one (`storage/etcd/wal.py`). If etcd itself rejects a lone keeper's files three times, `status` has an error, and the files stay.

**Test.** `test_a_write_that_a_power_cut_tore_is_stepped_over_wherever_it_ends` and `test_a_lone_member_that_etcd_rejects_says_so_and_keeps_its_files`, in `tests/etcd/test_cold_start.py`.
