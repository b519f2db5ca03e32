# Bug 1009: keepers went back to a backup under a live trainer

**How it showed.** All three run directories were put back from backups, while the stager and the trainer stayed up. The keepers led from the older commit, with no error.

**Who found it.** Independent review and testing.

**Cause.** The only witnesses were `head.json` and `reached-N.json`, which the backup brought back too.

**Fix.** A stager, a feeder and a follower say what they were told whenever they look for a leader, and a trainer says so to each new stager (`core/messages/testimony.py`). All of it has been in etcd. So if a read that began after the testimony lacks any of it, etcd has gone back, and nobody leads.
Keepers pass a testimony on in their heartbeats, and a leader that lacks any of it steps down. They remember it after the witness has died, or a crash of the trainer would turn the error into the silent loss again.

A witness needs time to call, and etcd is up in under a second. So logs that are not known to be current start only once their keeper has listened for 2 s.

A testimony has a checksum, though links are authenticated: one message can now stop a run, and a message of senseless values must not (`tests/hostile/test_insiders.py`).

**What is left, and why.** A witness that is frozen or cut off is, to the keepers, one that is dead, and then the backup must be believed: that is how a backup is restored. It stops the run when it is heard, unless the new history has by then passed all of its numbers.

**Cost.** Up to 2 s at a start after a reboot, a move or a copy. Five messages have one more field. To go back to a backup, every process of the run must be ended first.

**Test.** `tests/protocol/test_witnesses.py`, with each of a stager, a trainer and a feeder as the only survivor. The models in `tests/model` assume an etcd that forgets nothing, so they are unchanged.

**Emptied disks** under paused witnesses are in [bug 7030](bug-7030-sleeper-of-the-old-run.md#the-second-fix-with-bug-1009).
