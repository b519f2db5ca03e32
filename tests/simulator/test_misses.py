"""Seeds in which most rounds have a miss, loops fetch ahead, and faults are aimed at the round's phases."""

import pytest

from headrace.protocol.replica.gradients import OwnGradients
from tests.simulator.model import Replica
from tests.simulator.phases import PHASES
from tests.simulator.scenario import MISSING_FROM
from tests.simulator.story import check_seeds, simulate

SEEDS, CHUNK = 32, 16
HABITS = (
    "gradients_with_others_outstanding",
    "gradients_overtaken_by_an_update",
    "batches_with_a_byte_limit",
)


def unstruck(counts):
    return [p for p in PHASES if not counts[f"pause_while_{p}"] + counts[f"crash_while_{p}"]]


@pytest.mark.parametrize("first", range(MISSING_FROM, MISSING_FROM + SEEDS, CHUNK))
def test_every_promise_holds_and_every_phase_is_struck(first):
    counts = check_seeds(range(first, first + CHUNK), must_see=("used", *HABITS))
    assert counts["rounds_with_a_miss"] > counts["rounds"] / 2
    # Which phases a seed strikes is chance, drawn anew by any change of protocol. So more seeds fill a gap.
    for seed in range(first + SEEDS, first + SEEDS + CHUNK):
        if unstruck(counts):
            counts += check_seeds(range(seed, seed + 1), must_see=())
    assert unstruck(counts) == []


@pytest.mark.parametrize(
    ("owner", "name", "bug", "words"),
    [
        (OwnGradients, "on_suspended", lambda self, *_: self._stop_computing(), "weights have moved"),
        (Replica, "gradient_stands", lambda self: True, "weighted mean"),
    ],
    ids=["a gradient that an update overtook is submitted", "a changed gradient is not written again"],
)
def test_a_planted_bug_is_found(monkeypatch, owner, name, bug, words):
    monkeypatch.setattr(owner, name, bug)
    seeds = range(MISSING_FROM, MISSING_FROM + SEEDS)
    assert any(words in said for seed in seeds for _, said in simulate(seed).violations)
