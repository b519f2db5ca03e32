"""What a feeder says of its room reaches the gates of both hops."""

from collections import defaultdict

import pytest

from headrace.feeder.source import RingSource
from headrace.stager.samples.shuffle import Shuffler
from tests.simulator.test_fair_over_time import running


@pytest.mark.parametrize("is_tight", [False, True])
def test_no_gate_shuts_on_the_blocks_of_a_tight_ring(is_tight, monkeypatch):
    shut, receive = defaultdict(set), Shuffler.receive

    def receiving(shuffler, arrival):
        receive(shuffler, arrival)
        if arrival.inlet.link in shuffler._feeder_links or arrival.block.age_s < 0.1:  # so no handover
            shuffler.gate.shut_for(0.3)
            shut[arrival.block.hop].add(shuffler.gate.shut)
            shuffler.gate.open()

    monkeypatch.setattr(RingSource, "is_tight", is_tight)
    monkeypatch.setattr(Shuffler, "receive", receiving)
    with running(3, step_s=1) as run:
        run.world.run(3)
    assert shut[1] == shut[2] == {not is_tight}
