"""A sample that kills its trainer is served again and again, and is never dropped.

Promised: a staged sample is used or reported dropped (P2), and new versions come again with restarts alone.
Happens: a trainer is killed whenever its batch has one certain sample, as the kernel does to one that a huge ragged sample
runs out of memory. Each restarted trainer gets that sample, and each death undoes the training since the last commit.
The load is light, so no newer sample pushes it out.
Cause: protocol/session.py puts a dead trainer's samples back with no count of how often that has happened.
"""

import contextlib
import io
from unittest.mock import patch

import _tools as tools

from tests.protocol.script import story
from tests.simulator.training import TrainingLoop

DEATHS = 12


def judge(_):
    compute, poison, deaths = TrainingLoop._layer, [], []

    def compute_or_die(loop, parts, *more):
        if not poison:
            poison.extend([(part.span.put, part.span.lo) for part in parts if part.fresh][:1])
        if any(put == p.span.put and p.span.lo <= at < p.span.hi for put, at in poison for p in parts):
            deaths.append(run.now)
            return run.site.world.after(0, loop._process.exit)
        compute(loop, parts, *more)

    with contextlib.redirect_stdout(io.StringIO()), story(homes=(0,), put_samples=2, step_s=0.5) as run:
        with patch.object(TrainingLoop, "_layer", compute_or_die):
            run.until("the first death", lambda: deaths)
            run.site.world.run(60, or_until=lambda: len(deaths) >= DEATHS)
    seen = f"one sample killed its trainer {len(deaths)} times in {deaths[-1] - deaths[0]:.0f} s"
    return len(deaths) >= DEATHS, seen


tools.main(judge)
