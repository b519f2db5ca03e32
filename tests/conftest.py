"""Tests run side by side. A library that took a thread for each core would starve the other tests' runs."""

import os

for library in ("OMP", "MKL", "OPENBLAS", "NUMBA"):
    os.environ.setdefault(f"{library}_NUM_THREADS", "1")
