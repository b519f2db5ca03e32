# Bug 209: a laggard hid what its neighbour held

**How it showed.** Two trainers shared a stager, which died with a decided update. One held the version before and one was far behind, and the run went back to the last periodic commit.

**Who found it.** Independent review and testing.

**Cause.** The leader worked out what a node held from the oldest update that it lacked.

**Fix.** A status lists the version and digest of each replica that is behind. The leader commits the latest of them that is sound, and tries until that succeeds, where it used to try once.
It sends the digest on record with its request, as a stager that has just started knows none of the older ones and could not give the share out (C1).

**Cost.** The leader keeps the digests of its last 65,536 versions in memory.

**What is left.** If the stager and the leader have both started since that version, nobody can confirm its digest, and it is not saved.

**Test.** The last two stories in `tests/protocol/test_busy_trainer.py`.
