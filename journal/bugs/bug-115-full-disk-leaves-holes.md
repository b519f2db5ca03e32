# Bug 115: segments that a full disk refused counted as stored

**How it showed.** A standby's disk was full for 4 s. It fetched the segments, failed to write them, marked its copy as whole, and exited with 0.

**Who found it.** Independent review and testing.

**Cause.** `BlobStore.get` succeeds if any keeper has the file, and repair took that to mean this one.

**Fix.** Repair and the scrubber call `BlobStore.keep`, which succeeds only once the file is on this disk.

**Cost.** A keeper with a full disk fetches one file again four times a second.

**Test.** `test_segments_that_a_full_disk_refused_are_fetched_again_once_it_has_room` in `tests/protocol/test_whole_copies.py`.

**Tried by a second tester.** A keeper whose disk was full and lacked a certificate ended with a traceback, and the others would have waited for it. It now keeps them in memory
(`test_a_member_starts_though_its_disk_refuses_its_certificates`).
And a new leader that could not write its first segment or `head.json` on enough disks turned everybody away with no reason. `status` now gives one (`test_a_new_leader_that_no_disk_lets_begin_says_so`).
