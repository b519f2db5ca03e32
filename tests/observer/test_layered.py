"""The streamed round under the observer: sound with every habit of a loop, and each plant in it is seen."""

import msgspec
import pytest

from observer.checks import Verdict
from tests.observer.test_planted import small_run


def observe(directory, plant: str) -> Verdict:
    """Three trainers on two nodes. The first rewrites its gradient, and the third steps ahead."""
    run = small_run(directory, plant)
    sizes = {"trainers": 3, "layers": 4, "witnesses": 100_000, "first_habit": 1}
    run.workload = msgspec.structs.replace(run.workload, **sizes)
    with run.launched():
        run.settle()
        run.advance(30)
        run.finish()
    return run.verdict()


def test_with_nothing_planted_every_habit_contributes_and_nothing_is_found(tmp_path):
    verdict = observe(tmp_path, "")
    assert verdict.violations == {}
    habits = {"hooked, rewrites", "in place, accumulates", "ahead, plain"}
    assert verdict.figures["applied_by_habit"].keys() == habits


@pytest.mark.parametrize(
    ("plant", "promise", "words"),
    [
        ("stale gradient", "P5", "not a sum of whole"),
        ("wrong shadow", "P3", "different gradients as version"),
    ],
)
def test_a_bug_in_the_streamed_round_is_caught(tmp_path, plant, promise, words):
    found = observe(tmp_path, plant).violations
    assert any(words in text for text in found.get(promise, [])), found
