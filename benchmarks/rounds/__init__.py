"""The parts of the two benchmarks of the round, `allreduce` and `straggler` (paced.py)."""
