"""ADIOS2's bindings, without the PyTorch that its package imports if it can.

That cost each rank 3 s and 140 MB, so a machine with 32 of them missed its window: see journal/sst-peer.md.
"""

import sys

__all__ = ["adios"]

sys.modules.setdefault("torch", None)  # type: ignore[arg-type]  # importing it then fails
try:
    from adios2 import bindings as adios
finally:
    if sys.modules["torch"] is None:
        del sys.modules["torch"]
