"""Under a launcher that Headrace does not know, a node's rings together take several times `memory_mb`.

Promised: the setting is one for the node, and "is a ceiling".
Happens: four ranks put with no feeder to drain them, and the kernel counts their rings' memory. The control sets
`HEADRACE_LOCAL_RANKS`, and stays within the setting.
Cause: a rank sizes its ring before any feeder has spoken (core/memory_budget.py, `ring_bytes`), and takes itself to be
alone unless a known variable says otherwise.
"""

import os
from unittest.mock import patch

import _tools as tools
import numpy as np

from tests.producer.rig import World, _rings

RANKS, MEMORY_MB = 4, 128


def rings_mb(scratch, variables):
    scratch.mkdir()
    world, others = World(scratch, f"[simulation]\nmemory_mb = {MEMORY_MB}"), _rings()
    with patch.dict(os.environ, variables, clear=True):
        ranks = [world.producer(rank) for rank in range(RANKS)]
    for step in range(MEMORY_MB // 4):
        for out in ranks:
            out.put(step, x=np.ones((64, 1 << 16), "u1"))
    taken = sum(512 * path.stat().st_blocks for inode, path in _rings().items() if inode not in others)
    for out in ranks:
        out.close()
    world.close()
    return taken >> 20


def judge(scratch):
    control = rings_mb(scratch / "control", {"HEADRACE_LOCAL_RANKS": str(RANKS)})
    if not 0 < control <= MEMORY_MB:
        raise tools.CannotTell(f"the control's rings took {control} MB")
    taken = rings_mb(scratch / "unknown", {})
    return (
        taken > MEMORY_MB,
        f"the rings took {taken} MB, with memory_mb = {MEMORY_MB} (control: {control} MB)",
    )


tools.main(judge)
