"""N97. In the plugin, a first step that needs over four times its time loses its last blocks.

Promise: a fair mix by region.

What happens: under the clock of tests/plugin/clocked.cpp, a step's 512 blocks would take 4 s to gather. None from the
last quarter of the domain arrives. In the control they would take 0.35 s.

Cause: a block must be copied before the step's size is known, and `Blocks` can halve what it keeps only a few times.
"""

import sys
from pathlib import Path
from types import SimpleNamespace

import _rig


def check(tmp):
    sys.path.insert(0, str(Path.cwd()))
    from tests.plugin.rig import Rig, build
    from tests.plugin.test_short_of_time import write

    (base := tmp / "base").mkdir()
    with Rig(base, build(SimpleNamespace(getbasetemp=lambda: base))) as rig:
        write(rig, steps=1, variables=1, blocks=512, work_s=(0.35 if _rig.IS_CONTROL else 4) / 512)
        quarters = sorted({int(sample.position[0]) // 512 for sample in rig.samples("k")})
    return int(3 not in quarters), f"blocks arrived from the quarters {quarters}"


_rig.main(check)
