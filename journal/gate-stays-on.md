# The gate stays on in a flood

A stager's *gate* is shut from its trainer's gradient until the next batch begins, so that no samples are read in the middle of a sum.
One block that had waited three quarters of a step switched it off, for fear of full rings. In a flood every block has, so the gate was off just when it was needed.

**That rule is gone.** The gate also stays open while the stock is under two batches, and that is enough: trainers never starve, so a load that they can keep up with has left the rings by its next step.
Thinning, handovers and the weighing of replays now wait for the gate too.
