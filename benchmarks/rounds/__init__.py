"""The parts of the two benchmarks of the round: `allreduce` (lockstep.py) and `straggler` (paced.py)."""
