"""How often "best" is the checkpoint with the lowest loss on all the held-out samples of its run.

A small model is trained by SGD on a stream. Its losses are then played through real evaluation buffers, the
grades and the history. `python -m tests.stager.best_checkpoints` prints the table in
journal/comparing-checkpoints.md.
"""

import math
from functools import cache
from random import Random
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np

from headrace.core.columns import Columns, encode_schema
from headrace.core.messages import EvalLoss, WantBatch, WantEvalBatch
from headrace.core.messages.assignment import RecoveryOrders
from headrace.core.samples import Holdout, PutId, Span
from headrace.core.settings.config import MB, Config, TrainingSettings
from headrace.core.stored.checkpoints import choose
from headrace.core.stored.records import Commit, CommitPointer, FileRef
from headrace.protocol.log.checkpoint_history import CheckpointHistory
from headrace.protocol.log.grades import Grades
from headrace.stager.samples.eval_buffer import EvalBuffer
from headrace.stager.view import View
from tests.stager.test_fair_evaluations import Session

CONFIG = Config(training=TrainingSettings(held_out_share=0.5))
CHECKPOINTS, STEPS_EACH, ROWS, EVERY = 12, 10, 32, 20
STEPS = [step for step in range(999) if PutId(0, 1, step, "a", 1) in Holdout(CONFIG)][
    : CHECKPOINTS * STEPS_EACH
]
SCHEMA = encode_schema([("x", np.dtype("u1"), (8,), False)])
STREAMS, TRAININGS = ("steady", "harder", "easier", "drifting"), ("sound", "spoilt")
# How far a panel is outgrown, the evaluations between checkpoints, and whether the losses alone decide.
OPTIONS = (1.25, 1, 1), (1.25, 1, 0), (math.inf, 32, 0), (2, 32, 0), (1.25, 32, 0), (1, 32, 0)


@cache
def losses_of(stream, training, seed):
    """By checkpoint, held-out step and row. A spoilt training's rate rises from a random checkpoint on."""
    random = np.random.default_rng(seed)
    features, true = random.normal(size=(4, 48)), random.normal(size=48) / 5

    def samples(times):
        x = random.normal(size=(*times.shape, 4))
        x[..., 0] += 4 * times * (stream == "drifting")
        size = {"harder": 4**times, "easier": 4 ** (1 - times)}.get(stream, np.ones_like(times))
        seen = np.cos(x @ features / 2 + np.arange(48))
        return seen, seen @ true + 0.1 * random.normal(size=times.shape), size**2

    held = samples(np.linspace(0, 1, len(STEPS))[:, None].repeat(ROWS, 1))
    weights, losses, spoilt_from = np.zeros(48), [], random.integers(4, CHECKPOINTS - 1)
    for number in range(CHECKPOINTS):
        for now in np.linspace(number, number + 1, 60) / CHECKPOINTS:
            seen, target, _ = samples(np.r_[np.full(8, now), now * random.random(8)])
            weights += 0.05 * seen.T @ (target - seen @ weights) / 16
            if training == "spoilt" and number >= spoilt_from:
                weights += 0.002 * random.normal(size=48)
        losses.append(held[2] * (held[0] @ weights - held[1]) ** 2)
    return np.array(losses)


class Stager:
    def __init__(self, random):
        memory = SimpleNamespace(locate=lambda _: 0, take=lambda nbytes: np.empty(nbytes, np.uint8))
        self.view = View(SimpleNamespace(random=random, now=float), memory, CONFIG, 1, lambda: None)
        self.buffer = EvalBuffer(self.view)

    def take(self, step, lo=0, hi=ROWS):
        columns = Columns(SCHEMA, hi - lo, np.zeros(8 * (hi - lo), np.uint8))
        self.buffer.claim(Span(PutId(0, 1, step, "a", ROWS), lo, hi), columns)

    def evaluate(self, version, committed, size, loss_of):
        """Returns the score, and the batches that it took."""
        self.view.version = version
        self.buffer._panels.follow(RecoveryOrders(committed))
        session = Session(WantBatch(size))
        refs = self.buffer.answer(session, WantEvalBatch(version, size), {}).refs
        batches = [
            [(p.span.put.step, at) for p in ref.parts for at in range(p.span.lo, p.span.hi)] for ref in refs
        ]
        results = [(float(np.mean([loss_of(*each) for each in batch])), ()) for batch in batches]
        self.buffer.answer(session, EvalLoss(version, results), {})
        return self.buffer._scores.pop(), batches


class Leader:
    def __init__(self):
        self.history, self.grades = CheckpointHistory(CommitPointer(), 0, [], CONFIG.training), Grades()

    def commit(self, version):
        self.history.add(Commit(FileRef("checkpoint", version, version, MB), version, 0.0), 0)

    def enter(self, score):
        self.history.note_score(score)
        if score.comparison:
            self.grades.enter(score)
            self.history.note_grade(self.grades.of(score.version))

    @property
    def pointer(self):
        kept = self.history.kept()
        return CommitPointer(commit=kept[-1].commit, history=kept)


def regrets(stream, training, seed, trainers=1, size=32, gap=32, job=CHECKPOINTS):
    """How many times the best one's true loss the chosen one has: by the comparisons, and by the losses.

    `gap` is the number of evaluations from one checkpoint to the next, and `job` that of the checkpoints from
    one resume to the next.
    """
    losses, random, leader = losses_of(stream, training, seed), Random(seed), Leader()
    stagers, places = [Stager(random) for _ in range(trainers)], {step: at for at, step in enumerate(STEPS)}
    for number in range(CHECKPOINTS):
        leader.commit(version := gap * EVERY * (number + 1))
        for at, stager in enumerate(stagers):
            if number % job == 0:
                stager.buffer._panels._panels.clear()
            for step in STEPS[number * STEPS_EACH :][:STEPS_EACH]:
                stager.take(step, at * ROWS // trainers, (at + 1) * ROWS // trainers)
            for passed in range(version - (gap - 1) * EVERY, version, EVERY):
                stager.buffer._panels.lend(passed)
            own = losses[number]
            leader.enter(
                stager.evaluate(version, version, size, lambda step, row, own=own: own[places[step], row])[0]
            )
    true = losses.mean((1, 2))
    return [
        true[choose(leader.pointer, "best", by).version // (gap * EVERY) - 1] / true.min()
        for by in ("", "loss")
    ]


def main():
    print("Share of 40 runs that chose the best; within 5% of it; mean and worst ratio of true losses")
    for trainers in 1, 4:
        for stream in STREAMS:
            row = []
            for outgrown, gap, by in OPTIONS:
                with patch("headrace.stager.samples.panels.OUTGROWN", outgrown):
                    own = np.array(
                        [
                            regrets(stream, t, seed, trainers, gap=gap)[by]
                            for t in TRAININGS
                            for seed in range(20)
                        ]
                    )
                row.append(
                    f"{np.mean(own == 1):.0%}, {np.mean(own < 1.05):.0%}; {own.mean():.2f}, {own.max():.1f}"
                )
            print(f"| {stream}, {trainers} | {' | '.join(row)} |")


if __name__ == "__main__":
    main()
