"""The example's physics and model, and the learning benchmark that is made of them."""

import numpy as np
import pytest

from benchmarks.learning.main import compare_slow, train_online, worst_ratio
from benchmarks.learning.offline import TILES, Stream, fit, shuffled, tied_to_space
from benchmarks.learning.roles import Experiment, slowed
from headrace.examples.turbulence.evaluate import score
from headrace.examples.turbulence.plasma import SAMPLES_PER_STEP, Plasma


@pytest.mark.parametrize("ranks", [2, 5])
def test_the_ranks_strips_make_up_one_plasma(ranks):
    strips = [Plasma(3, rank, ranks).fields(0.6) for rank in range(ranks)]
    np.testing.assert_allclose(np.concatenate(strips, axis=1), Plasma(3).fields(0.6), atol=1e-5)


def test_the_offline_stream_holds_what_a_rank_puts():
    plasma = Plasma(0, rank=3, ranks=4)
    density, phi = plasma.fields(0.5)
    tiles, particles = plasma.tiles(density, phi), plasma.particles(density, 0.5)
    lengths = np.diff(particles.offsets)
    assert lengths.min() == 0 < lengths.max()
    rows = (
        SAMPLES_PER_STEP
        + np.r_[TILES - len(tiles["phi"]) : TILES, SAMPLES_PER_STEP - len(lengths) : SAMPLES_PER_STEP]
    )
    kinds = Stream(Experiment(steps=2)).kinds(rows)
    np.testing.assert_array_equal(kinds["tiles"]["phi"], tiles["phi"])
    np.testing.assert_array_equal(kinds["particles"]["markers"].values, particles.values)
    np.testing.assert_array_equal(kinds["particles"]["markers"].offsets, particles.offsets)


def test_the_surrogate_learns_both_kinds_and_worse_when_tied_to_space():
    experiment = Experiment(steps=100)
    stream, rounds = Stream(experiment), experiment.rounds
    untrained, offline, control = (
        score(fit(experiment, stream, batches), experiment.seed)
        for batches in ([], shuffled(experiment, rounds), tied_to_space(experiment, rounds, 0.8))
    )
    assert worst_ratio(offline, untrained) < 0.25
    assert offline.temperature < 0.1 * untrained.temperature
    assert worst_ratio(control, offline) > 1.3


def test_the_benchmark_overloads_the_real_system(tmp_path):
    experiment = Experiment(steps=40, ranks=2, trainers=4, batch=128)
    _, conditions = train_online(experiment, tmp_path / "run")
    assert conditions["promises_held"]
    assert conditions["overload"] > 1.5


def test_the_benchmarks_slow_simulation_loses_nothing_and_is_made_up_for_by_replay(tmp_path):
    experiment = slowed(Experiment(steps=60, ranks=2, trainers=4, batch=256))
    figures = compare_slow(experiment, tmp_path / "run")
    assert figures["slow_promises_held"] and figures["slow_used_share"] == 1
    uses = figures["slow_rounds"] * figures["slow_mean_batch"] / experiment.offered
    assert uses > 3  # it is 2 if trainers wait for fresh samples
