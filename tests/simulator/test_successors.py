"""The usual seeds seldom have a live stager declared lost. Here that is every other fault."""

from dataclasses import replace
from unittest.mock import patch

import msgspec
import pytest

from tests.simulator import story
from tests.simulator.faults import Faults
from tests.simulator.scenario import CARRYING, FORGETTING, RETRAINED, draw

pytestmark = pytest.mark.long


def hasty(seed):
    scenario = draw(seed)
    run = msgspec.structs.replace(scenario.config.run, lost_after_s=1.0)
    return replace(scenario, config=msgspec.structs.replace(scenario.config, run=run))


def sleep_until_lost(faults):
    for process in [post.process for post in faults._alive("stager")]:
        process.pause()
        faults._endings[wake := lambda process=process: process.resume()] = None
        faults._world.after(2.5, lambda wake=wake: faults._endings.pop(wake, 1) or wake())


class Sleepy(Faults):
    def __init__(self, site, seed):
        super().__init__(site, seed)
        self._kinds += [sleep_until_lost] * len(self._kinds)


@pytest.mark.parametrize("first", [RETRAINED.start, FORGETTING.start, CARRYING.start])
def test_every_promise_holds(first):
    with patch.object(story, "draw", hasty), patch.object(story, "Faults", Sleepy):
        story.check_seeds(range(first + 1, first + 4), must_see=("successors",))
