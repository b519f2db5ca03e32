"""The example's modules are imported by their bare names, as its own scripts do."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[2] / "examples" / "mpi_fno"))
