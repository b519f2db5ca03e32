"""A rank that begins to put a kind with a `domain` long after the others costs the first fields.

Promised (P1): a light load with no faults drops nothing.
Happens: the first steps are dropped as `piece_missing` or `piece_dropped`, and a sentence calls it a gap.
Cause: the census knows a rank only from its first box, so it gives up steps that all others have left
(core/census.py). With `control`, the rank is only 1 s late.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[3]))

from tests.spanning.cases import Case, whole
from tests.spanning.nodes import Play

play, late_s = Play(Case(whole(32, 32), (2, 1), ranks=2, nodes=2)), 1 if "control" in sys.argv else 12
for tick in range(20 + late_s):
    for rank, step in enumerate((tick, tick - late_s)):
        if 0 <= step < 20:
            play.put(step, [rank])
    play.nodes.run(1.0)
print(totals := play.finish())
sys.exit(int(totals != {"sent": 20}))
