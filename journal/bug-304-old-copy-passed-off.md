# Bug 304: readers answered from one keeper's old copy

**How it showed.** One keeper of three died early, and the run trained on and closed. On that keeper's machine, `export` wrote the early checkpoint and the audit passed, both with exit 0.

**Who found it.** Independent review and testing.

**Cause.** A reader took the newest pointer in sight. But a pointer is sure to be on two disks only.

**Fix.** With two or more directories out of sight, a copy in which the run has not closed is refused, unless the user asks for what is at hand. A closed copy is read, as the guide for separate machines needs,
with a sentence that the others have more if the run was resumed without this keeper: nothing on that machine can tell. `status` never fails, and says `may_be_behind`.

**Cost.** Reading a crashed run on one keeper's machine needs `--at-hand`.

**Test.** `test_the_copy_of_a_keeper_that_dropped_out_is_read_only_on_request` in `tests/ledger/test_reading.py`.
