"""`drops.max_age_s` counts all the time since the put, wherever a sample spent it."""

from unittest.mock import patch

import pytest

from headrace.core.messages import Block
from headrace.stager.samples.replay_buffer import ReplayBuffer
from headrace.stager.samples.transit import Transit
from tests.protocol.script import story
from tests.simulator.network import decode


@pytest.mark.parametrize("sender", ["feeder", "stager"])
def test_samples_that_grew_too_old_on_a_link_are_not_served(sender):
    with story(max_age_s=1.0) as run:
        hold = run.hold(Block, sender=sender)
        run.until("a block is held up", lambda: hold.caught)
        run.wait(0.3)
        before = len(run.seen(Block, sender=sender))
        on_their_way = [decode(frame[0]) for end in run.site.network.stalled for frame in end.frames if frame]
        late = [block.span for block in on_their_way if isinstance(block, Block)]
        run.wait(1.0)
        served, draw = [], ReplayBuffer.draw

        def note(buffer, *args):
            draws = draw(buffer, *args)
            served.extend(each.block.span for each in draws)
            return draws

        with patch.object(ReplayBuffer, "draw", note):
            hold.release()
            run.wait(2.0)
        arrived = [each.message.span for each in run.seen(Block, sender=sender)[before:]]
        assert late and served and all(span in arrived for span in late)
        assert [span for span in late if span in served] == []
        run.close_and_audit()


@pytest.mark.parametrize("offset_s", [-1e6, 0, 1e6])
@pytest.mark.parametrize("rate", [0.9995, 1, 1.0005])
def test_clocks_that_differ_or_drift_age_nothing(offset_s, rate):
    transit = Transit()
    for now in range(0, 86400, 60):
        assert transit.delay_s(offset_s + rate * now, now + 0.01) == pytest.approx(0, abs=1e-6)
    assert transit.delay_s(offset_s + rate * now, now + 3.01) == pytest.approx(3, abs=0.01)


def test_what_grew_too_old_while_the_loop_was_away_is_not_trained_on():
    with story(max_age_s=0.5) as run:
        posts, truth = run.site.of("trainer"), run.site.truth
        posts[0].program.busy = "after", 3.0
        run.wait(3.0)
        before = len(truth.applied)
        run.wait(2.0)
        ages_s = [
            at - truth.puts[part.span.put].at
            for at, name, parts in truth.applied[before:]
            for part in parts
            if part.fresh and name == "trainer-0"
        ]
        assert max(ages_s) < 1.0
        run.close_and_audit()


def test_a_batch_that_takes_longer_than_that_to_compute_still_counts():
    with story(homes=(0,), max_age_s=0.5) as run:
        loop, truth = run.site.of("trainer")[0].program, run.site.truth
        run.wait(1.0)
        for _ in range(4):
            loop.busy = "during", 1.0
            run.wait(1.5)
        fresh = [(at, part) for at, _, parts in truth.applied for part in parts if part.fresh]
        assert max(at - truth.puts[part.span.put].at for at, part in fresh) > 1.0
