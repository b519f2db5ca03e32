# 863: a restore waits for trainers that have failed

Fixed (N59). Found by seed 2676396 of the simulator, at 414a25b2.

Faulty optimizer steps made all four trainers end with "A step gave two results", the last at 8.7 s. No two computations agreed on version 11.
The leader said that it was waiting for a trainer to confirm it, and went back to checkpoint 10 at 20.8 s. The next version came 13 s after the last fault, and the simulator allows 10.

The first guess was that the vote waited. It was the restore: it waits 0.6 of `lost_after_s` while any node may still reach the current version, and otherwise 1 s. A node counted as hopeless if all its trainers were leaving, or all were blank.
Here one had one of each. `Restores._may_revive` now counts both kinds together. It costs nothing, and the seed is among the simulator's regressions.

That was half of it. The seed then failed again, as the restore waited out a checkpoint of the unconfirmed version, whose donor had failed too. Such an attempt is now closed once no replica is left to give that digest.
