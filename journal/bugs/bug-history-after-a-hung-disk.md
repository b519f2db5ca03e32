# A keeper fetched the checkpoints that its disk had refused only one every 5 s

**How it showed.** In seed 1000024 of the simulator, a keeper's disk hung while 14 checkpoints were made. The keepers had not ended 15 s after the close, and those checkpoints lacked their third copy meanwhile.
Seed 1600001 had shown it earlier. We wrongly put that down to the simulated disk's backlog, since the keeper was making progress.

**Who found it.** The project's own developers.

**Cause.** An earlier checkpoint that could not be stored waited for its turn in the scrubbing, so that a full disk does not fetch gigabytes again and again.

**Fix.** One is tried again once the disk stops hanging, and all once it has taken one. Trying all after each hang, as we first did, would have had no bound on a disk that is also full.

**Test.** `test_a_keeper_whose_disk_was_full_fetches_all_that_it_missed_once_one_of_them_fits` in `tests/protocol/test_checkpoint_history.py`.
