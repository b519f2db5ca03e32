# A backup that was copied over other files never started

**How it showed.** Once etcd had begun a second log file, `cp -a backup/. run/` gave "wal: crc mismatch". So did a backup that had been refreshed by copying over it.

**Who found it.** Independent testing.

**Cause.** The log's directory then has files of two times, and etcd reads them as one log.

**Fix.** The copy also brings the custody note, which names the log's last file. etcd makes each file at 64 MB and outgrows that before the next, so a file that still has that size and a blank end was the last of its time.
If the noted file is such a one, all later files are set aside before etcd starts, and so are the earlier ones up to another such. A note that is merely old names a finished file, and nothing is touched.
Snapshots beyond a whole log go too, since etcd keeps those with the highest names. That was read in its rules, and not seen.

**What is left.** A directory that mixes two histories which both went on for whole files is not sorted out. The error still advises an empty directory.

**Test.** `tests/etcd/test_strays.py`.
