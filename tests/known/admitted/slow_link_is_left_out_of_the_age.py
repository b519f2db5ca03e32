"""The time that a link always takes does not count towards `max_age_s`.

Promised: a sample that is older than `drops.max_age_s` is dropped as `too_old`.
Happens: every message from the feeder to a stager takes 0.25 s, and `max_age_s` is 0.2. Its samples are trained on all the same.
In the control, the links become so slow only once they are open.
Cause: stager/samples/transit.py counts only what a block took beyond the link's quickest message, since a delay that never changes
looks just like a difference between the two clocks (journal/bugs/bug-830-*.md).
"""

import sys
from unittest.mock import patch

import _tools as tools

from headrace.core.messages import Block
from headrace.stager.samples.replay_buffer import ReplayBuffer
from tests.protocol.script import story
from tests.simulator.network import Network

MAX_AGE_S, DELAY_S = 0.2, 0.25


def judge(_):
    delay_s, draw, served = Network.delay_s, ReplayBuffer.draw, []

    def delay(network, source, target):
        is_slow = source.startswith("sim") and target.startswith("node")
        return DELAY_S if is_slow and network.world.now > slow_from else delay_s(network, source, target)

    slow_from = 2.0 if "control" in sys.argv else 0.0

    def note(buffer, *arguments):
        draws = draw(buffer, *arguments)
        served.extend(each for each in draws if each.block.born > slow_from + 0.1)
        return draws

    with (
        patch.object(Network, "delay_s", delay),
        patch.object(ReplayBuffer, "draw", note),
        story(max_age_s=MAX_AGE_S, has_trained=False) as run,
    ):
        run.wait(2.9 if slow_from else 15.0)
        if not run.seen(Block, sender="feeder"):
            raise tools.CannotTell("no block arrived")
    fresh = sum(len(each.span) for each in served if each.fresh)
    return fresh > 0, f"{fresh} samples were served that had been {DELAY_S} s on their way"


tools.main(judge)
