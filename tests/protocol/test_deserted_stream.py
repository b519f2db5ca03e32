"""A run with no launcher does not wait for ever for ranks that have gone with no ending (I18)."""

import pytest

from headrace.core.settings.config import RunSettings, SimulationSettings
from headrace.core.stored.records import Phase
from tests.protocol.script import KEEPERS, story


@pytest.mark.parametrize(
    ("ranks", "comes_back", "ends"), [(1, False, True), (1, True, False), (0, False, False)]
)
def test_the_stream_ends_once_no_rank_has_been_open_for_so_long(ranks, comes_back, ends):
    run_settings = RunSettings(tuple(f"{keeper}:7400" for keeper in KEEPERS), give_up_s=6.0)
    with story(homes=(0,), settings={"run": run_settings, "simulation": SimulationSettings(ranks)}) as run:
        run.kill("rank-0", "feeder-0")
        run.start("feeder-0")
        run.wait(5.5)
        assert run.pointer.phase is Phase.RUNNING
        if comes_back:
            run.start("rank-0")
        run.wait(12)
        assert run.pointer.phase is (Phase.CLOSED if ends else Phase.RUNNING)
