# The history left no room for the saved samples

**How it showed.** On a disk of 620 MB, checkpoints of 25 MB left less than the 256 MB that a close wanted to save.

**Who found it.** Independent review and testing.

**Cause.** The history spared 128 MB, whatever the stagers would write.

**Fix.** While a run closes, each keeper looks whether its disk has 32 MB free, and takes a small trial write, which shows a quota. If not, and an unfinished save lies on the same file system, [the history gives way](bug-2013-full-disks.md).
A save pauses at 16 MB, or at a refused write, for a tenth of `carry_over_s`. If no room comes, it goes on as before. In the bug's case, 1,939 samples of about 1,940 are now saved.

Sparing `carry_over_mb` for every stager from the start was the first idea. But that is 131 GB for 512 stagers, and a keeper on a disk of its own cannot know that none of it will come there.

**Cost.** A save on a disk that stays full takes 3 s longer. The best checkpoint, and the last abandoned one, do not give way to samples.

**Tests.** The three about a save in `tests/etcd/test_room.py`.
