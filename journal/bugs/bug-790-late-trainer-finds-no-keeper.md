# Bug 790: the keepers exit before a trainer has the last checkpoint

**How it showed.** In two runs of two with 64 machines and 25 M parameters, the trainer behind a slow link raised at the close ([own-links](../own-links.md)). The run itself was whole.

**Cause.** The code shows three ways. We do not know which one those runs took.

1. A keeper allowed a reader a fixed time, that of 10 MB/s, and then exited under it. **Fixed:** it stays while the link's backlog moves, for up to 10 minutes more.
2. A reader counted only once the checkpoint had been read from the disk. **Fixed:** it counts from its request.
3. The trainer first asks after the keepers have exited, which may be 1.5 s after the close. **Open.** A stager would have to say, as it signs off, that a trainer of its is behind. A longer fixed wait would slow every close.

The reader still gives a keeper up if a chunk of 4 MiB takes over 10 s.

**Tests.** `tests/protocol/test_whole_copies.py` for the first two, and `tests/known/training/late_trainer_finds_no_keeper.py` for the third.
