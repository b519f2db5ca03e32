# Bug 1012: an early release deleted an upgraded run's checkpoints

**How it showed.** ef7119d or 283ceb9 was started by mistake on a run that a later release had resumed. It failed, but had by then deleted 15 of 16 checkpoints on all three disks.

**Who found it.** Independent review and testing.

**Cause.** Those two releases know no `identity.json`, and so no formats. They could still read `head.json`, and removed every checkpoint before its commit.

**Fix.** They cannot be changed, so the bar must be something that they heed. Their keepers, launchers and all other roles first compare `settled.json` with `run.toml`. That file now has the real settings under a key of their own, and shows those releases a seed and a share of -1.

An unreadable `head.json` would have let their keepers start, and run etcd. `keepers.json` would have stopped only keepers, and advises a `move`.

**Two leads.** A damaged `settled.json` of a lone keeper was written anew with today's draw of held-out steps. A run with an older draw now keeps a second copy, `settled.spare`.
And an upgraded keeper among old ones named a version that it did not hold. It reads the pointer from etcd, and the others refuse it their files. That is no fault: it deletes nothing, and a reader names the missing file.

**Cost.** The form of `settled.json`, which a keeper rewrites at its first start. The old releases' refusal is in their own words: ef7119d's speaks of a later Headrace, but 283ceb9's can only give the two numbers.

**Test.** `test_an_upgraded_run_keeps_the_first_releases_out_and_its_draw_through_damage`, in `tests/ledger/test_old_disks.py`.
