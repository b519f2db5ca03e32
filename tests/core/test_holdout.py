import numpy as np
import pytest

from headrace.core.samples import Holdout, PutId
from headrace.core.settings.config import Config, RunSettings, SimulationSettings, TrainingSettings


def holdout(share, seed=0, ranks_per_member=1):
    simulation, training = SimulationSettings(0, ranks_per_member), TrainingSettings(held_out_share=share)
    return Holdout(Config(RunSettings(seed=seed), simulation, training=training))


def drawn(held, ranks, steps):
    return np.array([[PutId(rank, 1, step, "a", 9) in held for step in steps] for rank in range(ranks)])


@pytest.mark.parametrize("every", [1, 2, 10, 64, 500, 1000])
def test_each_member_each_step_and_each_stretch_of_time_has_its_share(every):
    grid = drawn(holdout(0.1, seed=every), 100, range(0, 400 * every, every))
    assert grid.mean() == pytest.approx(0.1, abs=0.002)
    assert grid.mean(axis=0) == pytest.approx(0.1, abs=0.03)
    assert grid.reshape(100, 4, 100).mean(axis=2) == pytest.approx(0.1, abs=0.05)


@pytest.mark.parametrize("first", [0, 1])
def test_no_interval_between_puts_holds_out_nothing_or_most(first):
    held = holdout(0.1, ranks_per_member=0)
    for every in range(1, 1001):
        assert 0 < drawn(held, 1, range(first, 100 * every, every)).mean() < 0.35, every


@pytest.mark.parametrize("every", [38, 69, 198, 594, 990])
def test_an_interval_that_resonates_with_one_lattice_has_its_share_with_any_seed(every):
    for seed in range(100):
        grid = drawn(holdout(0.1, seed, ranks_per_member=0), 1, range(0, 200 * every, every))
        assert 0.02 < grid.mean() < 0.25, seed


@pytest.mark.parametrize("share", [0.02, 0.1, 0.3])
def test_no_interval_holds_out_much_more_than_independent_draws_would(share):
    held, most = holdout(share, ranks_per_member=0), share + 5 * (share * (1 - share) / 200) ** 0.5
    for every in range(1, 2001):
        assert drawn(held, 1, range(0, 200 * every, every)).mean() < most, every


def test_an_older_run_is_read_by_its_own_draw():
    held = Holdout(Config(training=TrainingSettings(held_out_share=0.1, held_out_draw="dealt")))
    assert [step for step in range(1000, 1060) if PutId(0, 1, step, "a", 9) in held] == [
        1011,
        1019,
        1024,
        1045,
        1050,
    ]


def test_every_step_has_the_same_chance():
    assert np.mean([drawn(holdout(0.2, seed), 2, range(3)) for seed in range(2000)], 0) == pytest.approx(
        0.2, abs=0.03
    )


def test_a_step_is_held_out_in_every_incarnation_and_kind():
    held = holdout(0.3)
    again = [[PutId(rank, 77, step, "b", 5) in held for step in range(50)] for rank in range(4)]
    assert again == drawn(held, 4, range(50)).tolist()


@pytest.mark.parametrize(("ranks_per_member", "members"), [(0, 1), (4, 3)])
def test_the_ranks_of_a_simulation_hold_out_the_same_steps_since_they_share_halos(ranks_per_member, members):
    grid = drawn(holdout(0.1, 0, ranks_per_member), 12, range(200)).reshape(members, -1, 200)
    assert (grid == grid[:, :1]).all()
    assert len(np.unique(grid[:, 0], axis=0)) == members


def test_nothing_is_held_out_by_default():
    assert not drawn(Holdout(Config()), 50, range(200)).any()


@pytest.mark.parametrize("seed", range(4))
def test_steps_are_held_out_in_whole_stretches_that_never_come_in_a_clump(seed):
    training = TrainingSettings(held_out_share=0.3, held_out_steps=7)
    grid = drawn(Holdout(Config(RunSettings(seed=seed), training=training)), 10, range(700))
    for steps in grid:
        edges = np.flatnonzero(np.diff(steps, prepend=False, append=False)).reshape(-1, 2)
        assert {stop - first for first, stop in edges.tolist() if first > 0 and stop < 700} == {7}
    assert grid.mean(axis=1) == pytest.approx(0.3, abs=0.03)


@pytest.mark.parametrize("stretch", [2, 10])
@pytest.mark.parametrize("every", [20, 100, 1000])
def test_sparse_pairs_lose_no_more_at_the_edges_than_dense_ones(stretch, every):
    held = Holdout(Config(training=TrainingSettings(held_out_share=0.1, held_out_steps=stretch)))
    for first in range(every - stretch, every):
        puts = [PutId(0, 1, first + n * every, "pairs", 1) for n in range(2000)]
        kept = [put for put in puts if not held.splits(put, 1, 1)]
        assert 1 - len(kept) / len(puts) == pytest.approx(0.2 / stretch, abs=0.03)
        assert sum(put in held for put in kept) / len(puts) == pytest.approx(0.1 - 0.1 / stretch, abs=0.03)


@pytest.mark.parametrize("share", [0.1, 0.5, 0.9])
def test_moving_the_stretches_leaves_each_step_its_chance(share):
    training = TrainingSettings(held_out_share=share, held_out_steps=4)
    runs = [
        drawn(Holdout(Config(RunSettings(seed=seed), training=training)), 1, range(12))
        for seed in range(2000)
    ]
    assert np.mean(runs, axis=(0, 1)) == pytest.approx(share, abs=0.04)


@pytest.mark.parametrize("stretch", [2, 10])
def test_no_interval_between_stretches_holds_out_nothing_or_most(stretch):
    held = Holdout(Config(training=TrainingSettings(held_out_share=0.1, held_out_steps=stretch)))
    for every in range(stretch, 1001 * stretch, stretch):
        assert 0 < drawn(held, 1, range(0, 100 * every, every)).mean() < 0.35, every
