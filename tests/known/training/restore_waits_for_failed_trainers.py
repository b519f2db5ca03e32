"""Promise: once faults end, a new version comes within 10 s.

Here faulty steps make all four trainers fail, and no two computations agree on the last version. The leader
waits 12 s for a trainer that could confirm it, and only then restores the checkpoint. Seeds drift as the
protocol changes, so a pass does not prove a fix.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[3]))
from tests.simulator.story import simulate

if __name__ == "__main__":
    violations = simulate(2676396).violations
    print(violations or "It recovered in time")
    sys.exit(bool(violations))
