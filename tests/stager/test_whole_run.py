"""Replays against the stream itself, over many jobs, with changing nodes, small saves and lost stagers.

The leader's count, the reservoirs, the draws and the files are the real ones. Only the network is left out.
"""

from collections import Counter
from itertools import chain
from random import Random
from types import SimpleNamespace

import numpy as np
import pytest

from headrace.core.columns import Columns, encode_schema
from headrace.core.samples import PutId, SampleSet, Span
from headrace.core.settings.config import MB, Config, StagingSettings
from headrace.core.stored.eras import Recollection, Use
from headrace.core.stored.records import CommitPointer, Phase
from headrace.protocol.log.past import USUAL_ERAS, Chronicle
from headrace.stager.past.choices import FairDraw
from headrace.stager.past.files import DiskTask, SampleFiles
from headrace.stager.past.heir import Heir
from headrace.stager.samples.blocks import StoredBlock
from headrace.stager.samples.held_out import HeldOutReservoir
from headrace.stager.samples.reservoir import Reservoir
from headrace.stager.samples.undone import UndoneSamples
from tests.simulator.saved import Folder

WIDTH, ROOM_BYTES = 256, 2 * MB
SCHEMA = encode_schema([("x", np.dtype("u1"), (WIDTH,), False)])


def run_script(script):
    calls = []
    DiskTask(script, lambda *call: calls.append(call), float)
    while calls:
        work, done = calls.pop()
        done(work())


class Node:
    def __init__(self, grid, machine):
        host = SimpleNamespace(random=grid.random, now=float)
        memory = SimpleNamespace(take=lambda nbytes: np.empty(nbytes, np.uint8))
        self.view = SimpleNamespace(config=grid.config, host=host, memory=memory, assignment=None)
        self.view.me = grid.random.getrandbits(60)
        self.reservoirs = (
            Reservoir(Use.REPLAY, ROOM_BYTES, grid.random),
            HeldOutReservoir(ROOM_BYTES, grid.random),
        )
        folder = grid.folders.setdefault(machine, Folder(lambda: CommitPointer(phase=Phase.CLOSING)))
        undone = UndoneSamples(self.reservoirs[Use.REPLAY], 1, grid.random)
        self.files = SampleFiles(self.view, self.reservoirs, undone, folder, pytest.fail)


class Grid:
    def __init__(self, seed, carry_over_mb, is_shared=True):
        self.random, self.config = Random(seed), Config(staging=StagingSettings(carry_over_mb=carry_over_mb))
        self.is_shared, self.folders, self.nodes = is_shared, {}, []
        self.chronicle, self.step, self.truth = Chronicle(), 0, Counter()
        self.chronicle.begin(0, 0, 0)

    def tell(self):
        past = self.chronicle.for_stagers(len(self.nodes), 30, 30)
        for node in self.nodes:
            node.view.members = [each.view.me for each in self.nodes]
            for reservoir in node.reservoirs:
                reservoir.follow(past.eras, past.consumers)
        return past

    def join(self):
        self.nodes.append(node := Node(self, 0 if self.is_shared else len(self.nodes)))
        self.chronicle.begin_era(0)
        for reservoir in node.reservoirs:
            reservoir.is_loading = True
        run_script(node.files.load(self.tell()))
        for reservoir in node.reservoirs:
            reservoir.is_loading = False
        heir, givers = Heir(node.view, node.reservoirs, node.files.outdated), self.nodes[:-1][:4]
        for giver in givers:
            draw = FairDraw(giver.reservoirs, heir.eras, [ROOM_BYTES / len(givers)] * 2, self.random)
            for label, schema, parts in chain.from_iterable(draw.pieces()):
                heir.take(label, Columns(schema, len(label.span), np.concatenate(parts)))
            heir.credit(draw.stands_for)

    def stream(self, steps, largest, takers=None):
        """Rank 0 puts far larger blocks than the other three."""
        for self.step in range(self.step + 1, self.step + 1 + steps):  # noqa: B020
            for rank in range(4):
                count = self.random.randint(1, 3 if rank else largest)
                span, data = (
                    Span(PutId(rank, 1, self.step, "k", count), 0, count),
                    np.zeros(count * WIDTH, "u1"),
                )
                block = StoredBlock(span, Columns(SCHEMA, count, data), 0, 0, 0, self.random.random(), [])
                reservoir = self.random.choice(self.nodes[:takers]).reservoirs[Use.REPLAY]
                reservoir.note_seen(block, 0, count, reservoir.era_of(self.step))
                reservoir.shrink()
                self.truth[self.step, rank] += count
                self.chronicle.count_version(self.step, count)
        self.tell()

    def requeue(self, nodes):
        self.chronicle.begin_close([node.view.me for node in self.nodes])
        past, words = self.tell(), []
        for node in self.nodes:
            run_script(node.files.save(past, 30))
            words.append(Recollection(0, ((), ()), (0, 0), True, True, Folder.place, node.files.loads))
        self.chronicle.close_job(words)
        self.nodes = []
        self.chronicle.open_job(0)
        for _ in range(nodes):
            self.join()

    def shares(self, counts):
        """Of each tenth of the steps, and of the heavy rank."""
        tenths = np.bincount([10 * (step - 1) // self.step for step, _ in counts], list(counts.values()), 10)
        return np.append(tenths, sum(n for (_, rank), n in counts.items() if not rank)) / counts.total()

    def replays_over_truth(self):
        replays = Counter()
        for node in self.nodes:
            assert node.reservoirs[Use.REPLAY].nbytes <= ROOM_BYTES
            for _ in range(100):
                draws, batch = node.reservoirs[Use.REPLAY].draw(50, 16, {}), SampleSet()
                assert sum(hi - lo for draw in draws for lo, hi in batch.add(draw.span)) == 50
                for draw in draws:
                    replays[draw.span.put.step, draw.span.put.rank] += len(draw.span)
        return self.shares(replays) / self.shares(self.truth)


def assert_uniform(ratios, most_error=0.1):
    errors = np.std(ratios, axis=0, ddof=1) / np.sqrt(len(ratios))
    assert errors.max() < most_error
    assert (np.abs(np.mean(ratios, axis=0) - 1) < np.maximum(0.05, 4 * errors)).all(), np.mean(ratios, axis=0)


def over_jobs(seed, carry_over_mb, is_shared):
    grid = Grid(seed, carry_over_mb, is_shared)
    for nodes, steps, largest in (3, 500, 20), (1, 200, 20), (6, 700, 40), (2, 100, 10), (4, 500, 20):
        grid.requeue(nodes)
        grid.stream(steps, largest)
    assert all(
        len(data) <= carry_over_mb * MB for each in grid.folders.values() for data in each.files.values()
    )
    return grid


def over_churn(seed, events=20):
    grid = Grid(seed, 0)
    grid.requeue(3)
    for event in range(events):
        grid.stream(50, 20)
        grid.nodes.pop(0)
        grid.chronicle.begin_era(0)
        grid.tell()
        grid.stream(25, 20)
        for _ in range(1 + (event == 5)):
            grid.join()
    assert len(grid.chronicle.eras) == USUAL_ERAS
    return grid


@pytest.mark.parametrize(("carry_over_mb", "is_shared"), [(256, True), (0.5, True), (0.5, False)])
def test_replays_are_uniform_over_five_jobs_with_changing_nodes(carry_over_mb, is_shared):
    assert_uniform(
        [over_jobs(seed, carry_over_mb, is_shared).replays_over_truth() for seed in range(20)], 0.07
    )


def test_replays_are_uniform_though_stagers_are_lost_and_replaced_again_and_again():
    assert_uniform([over_churn(seed).replays_over_truth() for seed in range(10)])


def test_a_node_that_took_nothing_for_a_while_skews_no_later_job():
    def ratios(seed):
        grid = Grid(seed, 0.25)
        grid.requeue(2)
        for steps, takers in (100, 2), (300, 1), (100, 2):
            grid.stream(steps, 20, takers)
        grid.requeue(2)
        grid.requeue(1)
        return grid.replays_over_truth()

    assert_uniform([ratios(seed) for seed in range(20)])


def test_room_is_shared_among_jobs_as_their_samples_are():
    grid = over_jobs(0, 256, True)
    held = Counter()
    for node in grid.nodes:
        for block in node.reservoirs[Use.REPLAY].walk():
            held[block.span.put.step, block.span.put.rank] += sum(hi - lo for lo, hi in block.seen)
    assert grid.shares(held)[:5].sum() == pytest.approx(grid.shares(grid.truth)[:5].sum(), abs=0.05)
