"""Steps with more blocks than there is time for, under the writer's own clock: see clocked.cpp."""

from collections import Counter

import numpy as np
import pytest

from tests.plugin.rig import drops
from tests.system.rig import PATIENCE_S, until

TILES = {"kinds.k.tile": "4"}


def write(
    rig, parameters=TILES, *, steps, variables, blocks, stride=4, work_s=0.0, freeze_s=0.0, every=1, cold=1
):
    """Returns the ledger, and the allocations of the last step."""
    running = rig.launch(settings={"simulation": {"ranks": 1}, "staging": {"stock": "memory"}})
    until(lambda: all(running.status().get(role) for role in ("feeders", "trainers")))
    arguments = steps, variables, blocks, stride, work_s, freeze_s, every, cold
    writer = rig.rank(0, rig.built / "clocked", rig.xml(0, output=parameters), *arguments, HEADRACE_START=1)
    allocations, said = writer.process.communicate(timeout=PATIENCE_S)
    assert (writer.process.returncode, said) == (0, "")
    return rig.finish(running), int(allocations)


@pytest.mark.parametrize(
    "pairs", [{}, {"kinds.k.target_after": "1", "step": "@count"}], ids=["tiles", "pairs"]
)
def test_whole_samples_from_all_over_the_domain_are_kept_when_a_fifth_of_a_step_fits(rig, pairs):
    steps, blocks = 52, 25
    ledger, _ = write(rig, TILES | pairs, steps=steps, variables=4, blocks=blocks, work_s=0.01)
    assert ledger.totals()["offered"] == steps * blocks
    times = Counter()
    for sample in rig.samples("k"):
        times[block := sample.position[0] // 4] += 1
        assert len(sample.fields) == (8 if pairs else 4)
        for name, values in sample.fields.items():
            assert values.tolist() == [1000 * (sample.step + name.startswith("target/")) + block] * 4
    assert times.total() > 0.1 * steps * blocks
    assert len(times) == blocks and max(times.values()) <= 2 * min(times.values())


def test_a_kind_with_a_domain_takes_no_turns_and_the_others_leave_it_time(rig):
    """It is put last, and takes half of the time that there is."""
    kinds = {"kinds.k.take": "v0, v1, v2", "kinds.whole.take": "v3", "kinds.whole.domain": "global"}
    write(rig, TILES | kinds, steps=24, variables=4, blocks=25, work_s=0.004)
    for sample in rig.samples("whole"):
        assert sample.fields["v3"].tolist() == np.repeat(1000 * sample.step + np.arange(25), 4).tolist()
    assert {sample.step for sample in rig.samples("whole")} >= set(range(6, 24))
    assert len({sample.position[0] for sample in rig.samples("k")}) == 25


def test_heavy_steps_among_light_ones_take_turns_and_the_light_ones_lose_nothing(rig):
    steps, blocks = 156, 25
    write(rig, steps=steps, variables=4, blocks=blocks, work_s=0.01, every=3)
    samples = rig.samples("k")
    for sample in samples:
        assert {*np.ravel([*sample.fields.values()])} == {1000 * sample.step + sample.position[0] // 4}
    assert sorted(s.step for s in samples if s.step % 3) == [step for step in range(steps) if step % 3]
    times = Counter(s.position[0] for s in samples if not s.step % 3)
    assert len(times) == blocks and max(times.values()) <= 2 * min(times.values())


@pytest.mark.parametrize("variables", [1, 4])
def test_a_first_heavy_step_keeps_blocks_from_all_over_the_domain(rig, variables):
    write(rig, steps=1, variables=variables, blocks=64, work_s=0.35 / 64 / variables)
    assert {sample.position[0] // 64 for sample in rig.samples("k")} == {0, 1, 2, 3}


def test_blocks_that_the_deadline_cuts_outside_a_draw_are_bias_and_in_no_chance(rig):
    """The step halves its turn four times, and still runs out long before its last block."""
    ledger, _ = write(rig, steps=1, variables=1, blocks=2000, work_s=0.005)
    samples, (bias,) = rig.samples("k"), ledger.bias()
    assert {sample.chance for sample in samples} == {1 / 16}
    assert bias.asked == 1 and bias.kept == len(samples) / 2000 < 1 / 32


def test_the_turns_begin_no_later_for_heavy_steps_that_are_slow_at_first(rig):
    write(rig, steps=13, variables=4, blocks=25, work_s=0.01, every=3, cold=4)
    assert {6, 9, 12} <= {sample.step for sample in rig.samples("k")}


def test_a_block_that_there_is_no_time_for_is_counted_and_costs_little(rig):
    """Allocations stand for time here. With its null engine, ADIOS2 makes 12 for each block."""
    variables, blocks = 80, 500
    ledger, allocations = write(rig, steps=4, variables=variables, blocks=blocks, work_s=1e-4)
    assert allocations < 15 * variables * blocks
    assert ledger.totals()["offered"] == 4 * blocks
    assert set().union(*drops(ledger).values()) == {"deadline"}
    assert {sample.step for sample in rig.samples("k")} == {2, 3}


def test_time_in_which_the_rank_was_frozen_costs_no_overlapping_block(rig):
    write(rig, steps=1, variables=1, blocks=2, stride=3, freeze_s=1)
    assert sorted(sample.fields["v0"].tolist() for sample in rig.samples("k")) == [[0, 0, 0, 1], [1, 1, 1, 1]]


def test_a_variable_may_have_more_blocks_than_the_ring_has_records(rig):
    ledger, _ = write(rig, steps=2, variables=2, blocks=6000)
    assert ledger.totals()["offered"] == 2 * 6000
    assert list(ledger.endings().values()) == ["finished"]


def test_overlapping_blocks_are_right_or_dropped_when_time_is_short(rig):
    """Each block's last cell is the next one's first, whose value holds."""
    write(rig, steps=12, variables=3, blocks=12, stride=3, work_s=0.006)
    samples = rig.samples("k")
    assert samples
    for sample in samples:
        block = sample.position[0] // 3
        cells = [1000 * sample.step + at for at in (block, block, block, min(11, block + 1))]
        assert [values.tolist() for values in sample.fields.values()] == [cells] * 3
