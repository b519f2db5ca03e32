# Bug 101: one flipped bit in one etcd database deleted every checkpoint

**How it showed.** A bit flipped in one of three members' database files, in the checkpoint's digest. The keeper that took charge read that member and swapped its pointer into all three. Each keeper then deleted the good checkpoint, whose name was not the pointer's.

**Who found it.** The project's own developers knew that such a bit was believed. Independent review and testing showed what it destroyed.

**Cause.** etcd's log has checksums, but its database has none, and one member's answer was believed. Repair removed earlier checkpoints without having the later one (bug 106).

**Fix.** `storage/etcd/checked_store.py` stands between a keeper and etcd. The pointer's value has a checksum and the revision that it replaced, and the pointer has the checksum of all other keys, which also shows a key that is missing or old.
A checksum cannot show a member that is sound but behind, and such a member could take a swap that the others refuse. So a keeper that has just started wants the same answer from a majority, and afterwards takes no answer older than the pointer that it knows. It leads only once a majority are seen to have its swap.
A wrong member is passed over. Each keeper checks its own at its start and every 30 s, and has it join afresh if a majority is right without it. If no member is sound, `status` says so and nothing is changed.
etcd's own check of members against each other stays off: it asks peers that may be paused, and cannot say which side is wrong.

**Cost.** Format: 17 bytes before the pointer's value, and the field `others`. Older values are read, and sealed by the first swap; older code cannot read the new ones. A swap hashes the keys that it writes. A keeper's first read goes to every member, and a change of leader takes one more such read. A lone keeper with a damaged database cannot be resumed, though its weights can be exported.

**Test.** `tests/storage/test_checked_store.py` flips every bit of every value. `test_a_damaged_etcd_member_is_replaced_and_if_all_are_damaged_the_run_stops` in `tests/system/test_damage.py` uses real members.
