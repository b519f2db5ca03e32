"""In a small ring behind a feeder that is always a step late, a large whole kind is never kept.

Promised: when room is short, no kind is favoured.
Happens: each step has small samples and one whole array, of 0.6 of the ring each. The feeder frees a step only
after the next has been put. With `control` it frees each step at once, and the two kinds take turns.
Cause: room is shared out step by step (`Room._ration` in producer/room.py). A piece that is larger than what is
free gets nothing, the small kind takes the rest, and none is saved up for a later step.
"""

import sys

import _tools as tools
import numpy as np

from headrace.ring.declaration import declare
from tests.producer.test_ring import MB, Drain, make_rank

STEPS, LATE = 200, "control" not in sys.argv


def judge(_):
    rank, buffer = make_rank(MB)
    rank.declare("whole", declare(bunch=600))
    drain, sent, kept = Drain(buffer), [], {"small": 0.0, "whole": 0.0}
    for step in range(STEPS):
        for kind in kept:
            receipt = rank.put(step, kind, {"x": np.ones((600, 1024), "u1")})
            kept[kind] += receipt.kept / receipt.offered / STEPS
        if LATE:
            for block in sent:
                block.put.answered(block, 5, taken=True)
            while drain.source.read():
                pass
            sent = []
            while drain.backlog.load:
                sent += filter(None, [drain.backlog.cut(0.5, 4)])
        drain()
    return kept["whole"] < kept[
        "small"
    ] / 4, f"kept {kept['small']:.2f} of the small kind, and {kept['whole']:.2f} of the whole one"


tools.main(judge)
