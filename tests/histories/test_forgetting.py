"""Random puts, rewinds, reopenings, forgets, retrains, restores and resumes, against a plain set of puts."""

from itertools import count
from random import Random

import numpy as np
import pytest

from headrace.core.attempts import RankAttempt
from headrace.core.columns import Columns
from headrace.core.samples import PutId, Span
from headrace.core.settings.run import Run
from headrace.core.stored.forgetting import ForgottenSteps, LifeNews, Recanted
from headrace.core.stored.records import EventBatch
from headrace.launch.rundir import create_run
from headrace.storage.sample_files import Folder, SampleReader
from tests.histories.in_process import SCHEMA, Job, read_record
from tests.histories.model import ROWS

RANKS = range(2)


class ForgettingJob(Job):
    """Its stagers follow the orders, and each sample that they draw must be among the `sound` ones."""

    def __init__(self, sound, *arguments):
        self.sound, self.edition, self.served = sound, None, 0
        super().__init__(*arguments)

    def enter(self, *entries):
        for entry in entries:
            self.state.enter(entry)
        for node in self.nodes if self.edition != self.state.forgetting.edition else ():
            node.buffer.forget(steps := ForgottenSteps(self.state.forgetting.orders))
            node.buffer.reservoir.forget(steps)
            if self.edition is None:
                node.buffer.draw = self._checked(node.buffer.draw)
        self.edition = self.state.forgetting.edition
        super().enter()

    def _checked(self, draw):
        def checked(*arguments, **options):
            draws = draw(*arguments, **options)
            assert {each.span.put for each in draws} <= self.sound, "a forgotten sample was served"
            self.served += len(draws)
            return draws

        return checked

    def tell(self, **news):
        self.enter(EventBatch(self.nodes[0].view.me, 1, b"", {}, [], [], False, lives=LifeNews(**news)))


class Simulation:
    def __init__(self, random, is_numbered):
        self.random, self.is_numbered, self.ids = random, is_numbered, count(1)
        self.sound, self.start, self.step = set(), 0, 0

    def open(self, job):
        self.attempts = [RankAttempt(self.start * self.is_numbered, next(self.ids)) for _ in RANKS]
        job.tell(openings=[*enumerate(self.attempts)])
        self.incarnation, self.last_put = next(self.ids), -1
        self.step = max(0, self.step - self.random.randrange(4))

    def rewind(self, job):
        self.attempts, self.incarnation = [each.successor for each in self.attempts], next(self.ids)
        self.step = max(0, self.step - self.random.randrange(1, 4))
        self.put(job)

    def put(self, job):
        for step in range(self.step, self.step + 3):
            for rank in RANKS:
                self.sound.add(put := PutId(rank, self.incarnation, step, "k", ROWS))
                columns = Columns(SCHEMA, ROWS, np.zeros(64 * ROWS, np.uint8))
                buffer = self.random.choice(job.nodes).buffer
                buffer.add(Span(put, 0, ROWS), columns, 1, 0.0, attempt=self.attempts[rank])
                buffer.reweigh(None)
        self.last_put, self.step = step, step + 1
        job.train([])

    def forget(self, job):
        first = self.random.randrange(self.step + 1)
        last, ranks = first + self.random.choice([0, 2, 1 << 62]), self.random.choice([RANKS, RANKS, [1]])
        self.sound -= {put for put in self.sound if put.rank in ranks and first <= put.step <= last}
        job.tell(
            recanted=[Recanted(rank, 1, first, last, self.last_put, self.attempts[rank]) for rank in ranks]
        )


def saved(directory):
    """As a reader has it. A close that has nothing to save leaves the last files."""
    folder, state = Folder(Run.open(directory)), read_record(directory)[0]
    steps = ForgottenSteps(state.forgetting.orders)
    for path in (path for save in state.past.saves for path in folder.find(save).values()):
        with path.open("rb") as file:
            labels = [label for label, _, _ in SampleReader(file)]
        yield from (e.span.put for e in labels if not steps.has(e.span.put, e.attempt, SCHEMA))


@pytest.mark.parametrize("seed", range(20))
def test_just_what_was_forgotten_is_neither_served_nor_saved(seed, tmp_path):
    create_run(tmp_path, {})
    simulation = Simulation(random := Random(seed), is_numbered=seed % 2)
    for simulation.start in range(1, 5):
        with ForgettingJob(simulation.sound, tmp_path, random.randint(1, 2), random) as job:
            simulation.open(job)
            for deed in [
                "put",
                *random.choices(["put", "rewind", "open", "forget", "crash", "retrain"], k=8),
            ]:
                if deed == "crash":
                    job.crash()
                elif deed == "retrain":
                    job.retrain(random.choice([None, random.random()]))
                else:
                    getattr(simulation, deed)(job)
            job.drain()
        assert job.served and set(saved(tmp_path)) == simulation.sound
