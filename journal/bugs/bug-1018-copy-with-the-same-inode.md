# Bug 1018: a copy on another file system deleted the original's saved samples

**How it showed.** A run with a `carry_over_dir` was copied to a new disk, where its directory got the same inode number. The copy's close deleted the original's only save.

**Who found it.** Independent testing.

**Cause.** The fix of bug 1003 knew a save's owner by the inode alone, which is unique only within a file system. A volume's snapshot always has the same.

**Fix.** The owner is also known by the file system's id, and by where that is mounted, since a clone of a device keeps the id.

**Options and wrong guesses.** The device's number differs between the nodes of one shared file system.

**Cost.** A run whose file system is mounted elsewhere counts as a copy, and so leaves its last save under `carry_over_dir` for the user to delete.

**What is left.** A clone that is mounted at the same path on another machine, and sees the same `carry_over_dir`, differs in nothing from the run itself.

**Test.** `tests/storage/test_save_owner.py`.

## The second attempt

**Wrong guess.** That the clone differs in nothing. It is mounted from another device or server, or is a local disk on another machine. A save now records that (`storage/volumes.py`).

**Options.** The boot alone would leave a save behind at each reboot, and the machine's name alone at each new container. So either will do. Neither is asked of a shared file system.

**Cost.** A disk that moves to another machine, or comes up under another device's name, leaves its last save behind once.

**What is left.** A clone of the whole machine, with its names, which nothing tells from a reboot. Shared file systems were tried only as lines of a made-up mount table, and ext4 on loop devices.

**Test.** `tests/storage/test_volumes.py`.

**Ended.** A run no longer deletes outside its directory: see [the journal](../whose-run-and-whose-save.md).
