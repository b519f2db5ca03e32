# Bug 1105: a power cut undid a `forget` that had returned

**How it showed.** On an image of the disk from just after the command, the order was gone, and 320 bad samples were back.

**Who found it.** Independent review and testing.

**Cause.** `replacing` synced the file, but not its folder after the rename. Nor was the new folder synced into its parent. Six modules each had their own way to write durably, and `export`, `ledger export`, `uncommitted-VERSION.pt`, the launcher's record and the compactor's files lacked the last step too.

**Fix.** `core/durable.py` has the one way to write, rename, remove and make a folder. The mark of a member that has no vote yet is now synced as well.
Exports took turns by a lock on the run's folder, which on NFS holds on one machine only. They now lock `run.toml`, opened for writing. A lock file was tried first, but reading a run must add nothing to it.

**Elsewhere.** Custody notes count only until the next boot, and Slurm's orders between nodes only within a job, so they need no sync. A folder that cannot be listed, or whose file system answers `EINVAL`, cannot be synced and is passed over. Nothing was run on NFS.

**Cost.** One more sync for each such file. None is on a round's path.

**Test.** `tests/core/test_durable.py`, which keeps only what was synced; and the last test of `tests/core/test_drafts.py`.
