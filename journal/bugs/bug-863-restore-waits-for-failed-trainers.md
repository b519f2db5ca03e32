# 863: a restore waits for trainers that have failed

Open. Found by seed 2676396 of the simulator, at 414a25b2.

Faulty optimizer steps made all four trainers end with "A step gave two results", the last at 8.7 s. No two computations agreed on version 11.
The leader said that it was waiting for a trainer to confirm it, and went back to checkpoint 10 at 20.8 s. The next version came 13 s after the last fault, and the simulator allows 10.

Nothing has been tried. A trainer that has failed cannot confirm anything, so the wait could probably end once all have. That changes the vote, and so the model in `tests/model` comes first.
