"""The size of block that the leader asks of the feeders."""

import pytest

from headrace.core.settings.config import MB
from headrace.keeper.flow.admission import block_bytes


def size(trainers: int, each_mb_s: float = 2.0, buffer_mb: float = 128) -> float:
    flow = trainers * each_mb_s * MB
    return block_bytes(trainers, flow, flow, buffer_mb * MB)


@pytest.mark.parametrize(
    ("trainers", "blocks_a_second"), [(1, 250), (8, 250), (32, 62.5), (128, 16), (512, 16)]
)
def test_many_trainers_share_the_blocks_that_a_good_mix_needs(trainers, blocks_a_second):
    assert 2 * MB / size(trainers) == pytest.approx(blocks_a_second)


def test_growth_stops_at_what_may_stand_ahead_of_slices():
    assert size(512, each_mb_s=20, buffer_mb=4096) == 256 << 10


def test_a_small_buffer_still_has_hundreds_of_blocks():
    assert size(512, buffer_mb=8) == 8 * MB / 512


def test_a_flow_that_needs_larger_blocks_has_them_among_any_number():
    assert size(512, each_mb_s=200) == size(8, each_mb_s=200) == 200 * MB / 250


@pytest.mark.parametrize(("trainers", "kb"), [(8, 64), (448, 256)])
def test_the_first_steps_go_by_the_buffer(trainers, kb):
    assert block_bytes(trainers, 0.0, 0.0, 128 * MB) == kb << 10
