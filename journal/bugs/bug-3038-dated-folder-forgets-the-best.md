# Bug 3038: with a dated `dirpath`, a takeover made a worse file the best

**How it showed.** Each trainer named its folder by its own start. When the main one was killed, the next called its own first file the best.

**Who found it.** Independent testing.

**Cause.** The scores of any other folder were dropped, to keep stages apart. Under DDP all would have had rank zero's folder.

**Fix.** A list that was written after this trainer's fit began is of the same fit, whatever its folder.

**What else was considered.** Going by the run's count of closes would also cover a trainer that joins after the last save. But two stages can share one job. So such a trainer begins its own list, as a restarted Lightning script would.

**Cost.** None.

**Test.** `test_the_trainers_of_one_fit_share_their_best_file_though_each_names_another_folder`.
