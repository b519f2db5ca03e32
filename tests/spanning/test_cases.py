"""The table of cases, through the Python rank."""

from dataclasses import replace
from random import Random

import pytest

from tests.meshes.bench import MB
from tests.spanning import cases
from tests.spanning.cases import CASES, Case
from tests.spanning.nodes import Play


def play_through(case, seed=0, step_s=0.05):
    play = Play(case, seed=seed, ring_bytes=16 * MB, slots=4096)
    for attempt, step in case.attempts:
        play.put(step, attempt=attempt)
        play.nodes.run(step_s)
    whole = sum(cases.has_targets(case, *attempt) for attempt in case.attempts)
    due = {"sent": whole, "no_target": len(case.steps) - whole}
    assert play.finish() == {fate: steps * len(cases.corners(case)) for fate, steps in due.items() if steps}
    assert play.nodes.sentences == []


@pytest.mark.parametrize("name", CASES)
def test_every_sample_is_as_numpy_cuts_it(name):
    play_through(CASES[name])


@pytest.mark.parametrize("name", ["tiles-2", "ghosts", "coarse-tiles", "channels-first", "whole-5"])
def test_it_is_the_same_in_many_slabs_and_pages_and_without_c(name, monkeypatch):
    monkeypatch.setattr("headrace.feeder.pieces.SLAB_BYTES", 200)
    monkeypatch.setattr("headrace.feeder.joiner.SLAB_BYTES", 200)
    monkeypatch.setattr("headrace.feeder.lender.PAGE_BYTES", 100)
    monkeypatch.setattr("headrace.feeder.spanning.ROOM_BYTES", 100)
    monkeypatch.setattr("headrace.feeder.assembly.BOOKKEEPING_BYTES", 3000)
    monkeypatch.setattr("headrace.core.native.tiles._native", None)
    play_through(replace(CASES[name], steps=(0, 1)))


@pytest.mark.parametrize("name", ["tiles-2", "ghosts", "channels-first", "whole-5"])
def test_and_pasted_slab_by_slab_on_one_node_with_no_table_of_weights(name, monkeypatch):
    monkeypatch.setattr("headrace.feeder.pieces.SLAB_BYTES", 200)
    monkeypatch.setattr("headrace.feeder.joiner.SLAB_BYTES", 200)
    monkeypatch.setattr("headrace.core.census.MOST_TABLED", 0)
    play_through(replace(CASES[name], steps=(0, 1), nodes=1))


@pytest.mark.parametrize("seed", range(40))
def test_so_is_that_of_a_random_case(seed):
    random = Random(seed)
    axes, unit = random.randint(1, 4), random.choice((1, 1, 2))
    sizes = [random.randint(2, (30, 12, 6, 4)[axes - 1]) for _ in range(axes)]
    declared = {
        "domain": tuple(unit * size for size in sizes),
        "tile": tuple(unit * random.randint(1, size) for size in sizes),
        "halo": tuple(unit * random.randint(0, 2) for _ in sizes),
        "ghosts": tuple(random.randint(0, 2) for _ in sizes),
        "periodic": tuple(random.random() < 0.5 for _ in sizes),
        "edge": "repeat",
        "coarsen": unit,
        **random.choice(({}, cases.PAIR, {"target_after": 1, "targets": 2})),
    }
    splits = tuple(random.randint(1, min(3, size)) for size in sizes)
    ranks = random.randint(1, 6)
    case = Case(
        declared, splits, ranks, random.randint(1, ranks), order="mixed", moves_every=random.randint(0, 2)
    )
    play_through(case, seed, random.choice((0.0, 0.1, 3.0, 20.0)))
