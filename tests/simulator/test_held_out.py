"""Seeds that hold samples out, and bugs that their check must catch."""

import pytest

from headrace.core.samples import Holdout
from headrace.core.stored.records import Evaluated
from headrace.stager.samples.eval_buffer import EvalBuffer
from tests.simulator.scenario import HOLDING_OUT_FROM
from tests.simulator.story import check_seeds, simulate

SEEDS, CHUNK = range(HOLDING_OUT_FROM, HOLDING_OUT_FROM + 40), 10


@pytest.mark.parametrize("first", SEEDS[::CHUNK])
def test_every_promise_holds_with_samples_held_out(first):
    check_seeds(range(first, first + CHUNK), must_see=("held_out", "scores", "faults"))


def a_rewind_draws_afresh(patch):
    drawn = Holdout.__contains__
    patch.setattr(Holdout, "__contains__", lambda self, put: put.incarnation % 2 and drawn(self, put))


def a_block_is_held_out_and_buffered_too(patch):
    claim = EvalBuffer.claim
    patch.setattr(EvalBuffer, "claim", lambda *arguments: claim(*arguments) and False)


def scores_are_pooled_without_their_weights(patch):
    def pooled(self, other):
        return Evaluated(
            self.version,
            self.samples + other.samples,
            (self.loss + other.loss) / 2,
            self.state,
            steps=self.steps + other.steps,
        )

    patch.setattr(Evaluated, "pooled", pooled)


@pytest.mark.parametrize(
    ("bug", "words"),
    [
        (a_rewind_draws_afresh, "was trained on"),
        (a_block_is_held_out_and_buffered_too, "was trained on"),
        (scores_are_pooled_without_their_weights, "not the mean"),
    ],
)
def test_a_planted_bug_is_caught(monkeypatch, bug, words):
    bug(monkeypatch)
    found = (violation for seed in SEEDS for violation in simulate(seed).violations)
    assert any(name == "Held out" and words in sentence for name, sentence in found)
