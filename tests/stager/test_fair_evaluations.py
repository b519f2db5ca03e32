"""One table of streams, in which what is evaluated is held against what was offered."""

from collections import namedtuple
from random import Random
from statistics import fmean, pstdev
from types import SimpleNamespace

import numpy as np
import pytest

from headrace.core.columns import LENGTH, Columns, encode_schema
from headrace.core.dealing import dealable
from headrace.core.messages import EvalLoss, WantBatch, WantEvalBatch
from headrace.core.samples import Holdout, PutId, Span
from headrace.core.settings.config import MB, Config, StagingSettings, TrainingSettings
from headrace.core.stored.eras import Era, Use
from headrace.protocol.replica.supply import Supply
from headrace.stager.past.choices import FairDraw
from headrace.stager.past.heir import Heir
from headrace.stager.past.outdated import OutdatedSamples
from headrace.stager.samples.blocks import StoredBlock
from headrace.stager.samples.eval_buffer import EvalBuffer
from headrace.stager.samples.reservoir import Reservoir
from headrace.stager.samples.undone import UndoneSamples
from headrace.stager.view import View

TRAINING = TrainingSettings(held_out_share=0.5)
STEPS = [s for s in range(100, 1000) if PutId(0, 1, s, "a", 1) in Holdout(Config(training=TRAINING))][:240]
# What arrived of one put. The loss of a sample is 1 if it `is_hard`, and else 0.
Put = namedtuple("Put", "at rank count is_hard chance kind shape nbytes", defaults=(1.0, "a", 0, 100))


def overloaded(chance, nbytes=100, count=40):
    return [
        Put(at, 0, count, True, nbytes=nbytes)
        if at < 60
        else Put(at, 0, int(count * chance), False, chance, nbytes=nbytes)
        for at in range(240)
    ]


MEMBERS = [Put(at, rank, 2 if rank else 46, not rank, shape=rank) for at in range(2) for rank in range(24)]
STREAMS = {  # with the megabytes for them
    "even": ([Put(at, 0, 9, at < 60) for at in range(240)], 8),
    "overloaded": (overloaded(0.05), 8),
    "overloaded and full": (overloaded(0.1, nbytes=2000, count=10), 0.4),
    "a shape for each member": (MEMBERS, 8),
    "those beside another kind": (MEMBERS + [Put(at, 0, 92, True, kind="b") for at in range(2)], 8),
    "a kind that the policy favours": (
        [Put(at, 0, *own) for at in range(240) for own in ((10, True), (3, False, 0.1, "b"))],
        8,
    ),
    "a few large ones": (
        [Put(at, 0, 1, not at % 10, nbytes=100 if at % 10 else 10_000) for at in range(240)],
        8,
    ),
}


class Session:
    trainer = 1

    def __init__(self, want):
        self.supply, self.replica = Supply(Random(0), None), SimpleNamespace(state=0)
        self.supply.on_want(want, 0.0, 0.0, 0.0)


class Node:
    def __init__(self, megabytes, seed):
        config = Config(staging=StagingSettings(held_out_mb=megabytes), training=TRAINING)
        memory = SimpleNamespace(locate=lambda _: 0, take=lambda nbytes: np.empty(nbytes, np.uint8))
        self.view = View(SimpleNamespace(random=Random(seed), now=float), memory, config, 1, lambda: None)
        self.view.version = 0
        self.buffer = EvalBuffer(self.view)
        self.reservoirs = Reservoir(Use.REPLAY, 8 * MB, Random(seed)), self.buffer.reservoir

    def take(self, puts):
        for put in puts:
            assert self.buffer.claim(*block_of(put), put.chance)
        return self

    def inherit(self, other, nbytes):
        eras, random = other.buffer.reservoir.eras, self.view.host.random
        self.buffer.reservoir.follow([*eras, Era(eras[-1].number + 1)], 1)
        undone = UndoneSamples(self.reservoirs[0], 1, random)
        heir = Heir(self.view, self.reservoirs, OutdatedSamples(self.reservoirs, undone, pytest.fail), undone)
        draw = FairDraw(other.reservoirs, ([], range(9)), (0, nbytes), random)
        for label, schema, parts in (piece for pieces in draw.pieces() for piece in pieces):
            heir.take(label, Columns(schema, len(label.span), np.concatenate(parts)))
        return self

    def evaluation(self, want):
        self.session = Session(want)
        return self.buffer.answer(self.session, WantEvalBatch(0, want.size), {}).refs

    def score(self, want, hard):
        refs = self.evaluation(want)
        batches = [
            [(part.span.put, at) for part in ref.parts for at in range(part.span.lo, part.span.hi)]
            for ref in refs
        ]
        assert len(set().union(*batches)) == sum(map(len, batches)) and max(map(len, batches)) <= want.size
        assert len({part.chance for ref in refs for part in ref.parts}) == 1
        losses = [fmean(put in hard for put, _ in samples) for samples in batches]
        results = [(loss, (("same", loss, len(own)),)) for loss, own in zip(losses, batches, strict=True)]
        self.buffer.answer(self.session, EvalLoss(0, results), {})
        self.scored = [sample for samples in batches for sample in samples]
        return self.buffer._scores.pop()


def block_of(put):
    schema = encode_schema([(f"x{put.shape}", np.dtype("u1"), (), True)])
    lengths = np.full(put.count, put.nbytes, LENGTH)
    data = np.concatenate([lengths.view(np.uint8), np.zeros(lengths.sum(), np.uint8)])
    span = Span(PutId(put.rank, 1, STEPS[put.at], put.kind, put.count), 0, put.count)
    return span, Columns(schema, put.count, data)


def eras_of(*stretches):
    return [Era(number, samples=(0, sum(put.count for put in puts))) for number, puts in enumerate(stretches)]


def in_one_era(puts, megabytes, seed):
    node = Node(megabytes, seed).take(puts)
    node.buffer.reservoir.follow(eras_of(puts), 1)
    return node


def in_two_eras(puts, megabytes, seed):
    early, late = puts[: len(puts) // 3], puts[len(puts) // 3 :]
    node = Node(megabytes, seed).take(early)
    node.buffer.reservoir.follow(eras_of(early, []), 1)
    node.take(late).buffer.reservoir.follow(eras_of(early, late), 1)
    return node


def in_merged_eras(puts, megabytes, seed):
    node = in_two_eras(puts, megabytes, seed)
    node.buffer.reservoir.follow([*eras_of(puts), Era(2)], 1)
    return node


def after_two_resumes(puts, megabytes, seed):
    node = in_two_eras(puts, megabytes, seed)
    for job in 1, 2:
        node = Node(megabytes, f"{seed} {job}").inherit(node, 0.3 * MB)
    return node


@pytest.mark.parametrize(
    ("history", "trainers"), [(in_one_era, 4), (in_two_eras, 1), (in_merged_eras, 1), (after_two_resumes, 4)]
)
@pytest.mark.parametrize("stream", STREAMS)
def test_the_held_out_loss_is_that_of_all_that_was_offered(stream, trainers, history):
    puts, megabytes = STREAMS[stream]
    hard, losses = {block_of(put)[0].put for put in puts if put.is_hard}, []
    for seed in range(20):
        node = history(puts, megabytes, seed)
        node.buffer.reservoir.consumers = trainers
        for _ in range(40 // trainers):
            score, *others = (node.score(WantBatch(32, 25_000), hard) for _ in range(trainers))
            for other in others:
                score = score.pooled(other)
            assert score.scores[0][1] == pytest.approx(score.loss)
            losses.append(score.loss)
    due = np.average([put.is_hard for put in puts], weights=[put.count / put.chance for put in puts])
    assert fmean(losses) == pytest.approx(due, abs=0.06 if due > 0.1 else 0.015)


@pytest.mark.parametrize("stream", STREAMS)
def test_a_follower_that_asks_for_everything_gets_a_fair_draw_too(stream):
    puts, megabytes = STREAMS[stream]
    hard, losses = {block_of(put)[0].put for put in puts if put.is_hard}, []
    for node in (in_two_eras(puts, megabytes, seed) for seed in range(20)):
        for draws in (node.buffer.draw_for_follower(1 << 30, 64 * MB) for _ in range(30)):
            losses.append(
                np.average([d.span.put in hard for d in draws], weights=[len(d.span) for d in draws])
            )
    due = np.average([put.is_hard for put in puts], weights=[put.count / put.chance for put in puts])
    assert fmean(losses) == pytest.approx(due, abs=0.06)


@pytest.mark.parametrize("use", Use)
@pytest.mark.parametrize(("ranks", "boxes", "steps"), [(32, 1, 40), (16, 1, 40), (1, 40, 32), (4, 40, 8)])
def test_no_regular_stream_makes_a_draw_of_one_step_or_one_box(ranks, boxes, steps, use):
    node = Node(8, 0)
    for at, rank, box in np.ndindex(steps, ranks, boxes):
        node.take([put := Put(at, rank, 2, False, nbytes=box)])
        node.reservoirs[0].note_seen(
            StoredBlock(*block_of(put), 0, 0, 0, node.view.host.random.random(), []), 0, 2, 0
        )
    means = []
    for _ in range(100):
        draws = node.buffer.draw_for_follower(32, MB) if use else node.reservoirs[0].draw(32, 32, {})
        means.append(fmean(d.nbytes if boxes > 1 else STEPS.index(d.span.put.step) for d in draws))
    assert pstdev(means) < 1.3 * pstdev(range(40)) / 32**0.5


@pytest.mark.parametrize("shares", [1, 4])
@pytest.mark.parametrize("max_bytes", [5_000, 25_000])
def test_an_evaluation_keeps_to_the_loops_bytes_in_each_share(max_bytes, shares):
    node = in_one_era(*STREAMS["a few large ones"], 0)
    for _ in range(100):
        for ref in node.evaluation(WantBatch(48 * shares, max_bytes * shares, shares=shares)):
            sizes = [sum(stop - start for start, stop in part.extents) for part in ref.parts]
            assert dealable(sizes, shares, 48, max_bytes) == len(sizes) > 0
        draws = node.buffer.draw_for_follower(1000, max_bytes)
        assert len(draws) == 1 or 0 < sum(draw.nbytes for draw in draws) <= max_bytes


def test_a_score_names_just_the_steps_of_its_samples():
    node = Node(8, 0).take([Put(at, 0, 9, False) for at in range(50, 150)])
    node.buffer.reservoir.follow([Era(samples=(9000, 900), steps=(0, 999))], 1)
    named = {step for first, last in node.score(WantBatch(8), set()).steps for step in range(first, last + 1)}
    assert named == {put.step for put, _ in node.scored}


@pytest.mark.parametrize(("size", "trainers", "samples"), [(1, 1, 16), (3, 1, 18), (2, 4, 4), (32, 1, 32)])
def test_the_trainers_together_score_enough_samples_in_batches_of_their_size(size, trainers, samples):
    node = in_one_era(*STREAMS["even"], 0)
    node.buffer.reservoir.consumers = trainers
    assert node.score(WantBatch(size), set()).samples == samples


def test_an_evaluation_has_the_fields_of_a_kind_that_it_did_not_draw():
    node = Node(8, 0).take([Put(0, 0, 1000, False), Put(0, 0, 1, False, kind="rare")])
    assert all(ref.schemas.keys() == {"a", "rare"} for ref in node.evaluation(WantBatch(2)))


def test_an_era_whose_few_samples_have_all_been_let_go_can_be_merged():
    early = [Put(at, 0, 1, False, nbytes=100 << 2 * at) for at in range(2)]
    late = [Put(at, 0, 1, False, 0.01, nbytes=5000) for at in range(2, 100)]
    node = Node(0.02, 0).take(early)
    node.buffer.reservoir.follow(eras_of(early, []), 1)
    assert not node.take(late).buffer.reservoir.strata[0].blocks
    node.buffer.reservoir.follow([*eras_of(early + late), Era(2)], 1000)
    assert node.evaluation(WantBatch(2))[0].parts
