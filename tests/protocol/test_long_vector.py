"""A gradient of more than 2^32 elements, in a slot that takes no memory."""

import numpy as np

from headrace.core.layout import ModelSpec
from headrace.core.messages import Assignment
from headrace.core.stored.records import Decision
from headrace.protocol.effects import Sum
from headrace.protocol.round.allreduce import AllReduce, Assigned
from headrace.protocol.round.partial_sums import DraftOpened, DraftWritten, PartialSums
from tests.protocol import machines
from tests.protocol.rig import filled

ELEMENTS = 5_000_000_000


def test_only_what_has_been_written_is_summed_or_whole(monkeypatch):
    monkeypatch.setattr(machines, "MODEL", ModelSpec(ELEMENTS, "float32", 1))
    sums, reducer = PartialSums(1), AllReduce(1)
    assignment = filled(Assignment, decision=Decision(0, restores=0), plan=None, patience_s=1)
    reducer.step(Assigned(assignment, machines.grid(2), 0), 0.0)
    sums.step(DraftOpened(1, 1, np.broadcast_to(np.float32(0), ELEMENTS), 0.1, 0, False), 0.0)

    def summed_after(lo, hi):
        (stream,) = sums.step(DraftWritten(1, 4, [(lo, hi)]), 0.1)
        return [job for job in reducer.step(stream, 0.1) if isinstance(job, Sum)]

    assert max(job.hi for job in summed_after(0, 2**32)) <= 2**32
    assert not sums.is_whole(1, 4, ELEMENTS)
    assert min(job.hi for job in summed_after(2**32, ELEMENTS)) > 2**32
    assert sums.is_whole(1, 4, ELEMENTS)
