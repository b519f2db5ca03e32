# Bug 790: the keepers exit before a trainer has the last checkpoint

**How it showed.** In two runs of two with 64 machines and 25 M parameters, the trainer behind a slow link raised at the close ([own-links](../own-links.md)). The run itself was whole.

**Cause.** The code shows three ways. We do not know which one those runs took.

1. A keeper allowed a reader a fixed time, that of 10 MB/s, and then exited under it. **Fixed:** it stays while the link's backlog moves, for up to 10 minutes more.
2. A reader counted only once the checkpoint had been read from the disk. **Fixed:** it counts from its request.
3. The trainer first asks after the keepers have exited, which may be 1.5 s after the close. **Fixed:** a trainer says as it attaches whether it sees the keepers' directories. If one that does not is behind when the run is closing,
   its stager fetches the checkpoint into the shared memory before it signs off, and the dismissal says where that is. The memory outlasts the stager, so the trainer may wake at any time.

**Other options.** A longer fixed wait would slow every close. Keepers that stay while a trainer is behind would wait for one that is frozen, and any limit on that would bring the bug back.

**Cost.** Such a close takes one transfer of the checkpoint longer, up to 10 minutes. The last version is committed before that. On a shared file system nothing changes.

**Limits.** The trainer still raises if its stager misses the close too, or if a restore may have undone its version, which only the ledger can tell.

**Tests.** `tests/protocol/test_whole_copies.py` for the first two, and `test_a_trainer_that_sees_no_keepers_directory_gets_the_final_version_after_all_have_exited` in `tests/system/test_leaving.py` for the third.
