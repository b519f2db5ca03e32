# Bug 104: listing more keepers started the run afresh

**How it showed.** A closed run with one keeper was given three in `run.toml`. The first refused, and the two new ones founded a second run in the same directory.

**Who found it.** Independent review and testing.

**Cause.** A keeper compared the list only with its own note, and the one that refused exited, so nobody heard of its history.

**Fix.** Each keeper records the run's id, its keepers and its format in `identity.json`, synced and with a checksum (`storage/identity.py`). It refuses to start if any directory in sight has another number of keepers.
On separate machines the new keepers wait for the one that refuses ([bug 103](bug-103-second-founding.md)).

**Cost.** Format: `identity.json` replaces `keepers.json`, which is still read where it is the only one. A later format is refused.

**Test.** `test_the_number_of_keepers_is_fixed_for_every_keeper_and_for_a_move` and `test_the_record_of_an_earlier_a_later_and_a_damaged_format`, in `tests/system/test_identity.py`.
