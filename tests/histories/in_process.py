"""A job in one process. The log state, the buffers, the carry-over and the files are the real ones."""

from types import SimpleNamespace

import numpy as np
from msgspec import msgpack

from headrace.core.columns import Columns, encode_schema
from headrace.core.samples import PutId, Span
from headrace.core.settings.run import Run
from headrace.core.stored.records import (
    Commit,
    Decision,
    EventBatch,
    FileRef,
    Joined,
    KeptCheckpoint,
    Lost,
    PartialSum,
    Phase,
    PhaseChange,
    Retraining,
    RetrainRequest,
    Version,
)
from headrace.core.stored.undoing import Undone
from headrace.protocol.log.log_state import LogState
from headrace.protocol.recovery.takeovers import Takeover
from headrace.stager.past.carry_over import CarryOver
from headrace.stager.samples.blocks import lay_out
from headrace.stager.samples.eval_buffer import EvalBuffer
from headrace.stager.samples.replay_buffer import ReplayBuffer
from headrace.storage.sample_files import Folder, SampleReader
from tests.histories.model import ROWS

SCHEMA = encode_schema([("x", np.dtype("u1"), (64,), False)])


class SmallDisk(Folder):
    room_bytes = 1 << 60

    def create(self, name):
        file = super().create(name)
        write = file.write

        def write_if_room(data):
            if file.tell() + len(data) > self.room_bytes:
                raise OSError(28, "No space left on device")
            write(data)

        file.write = write_if_room
        return file


class Node:
    def __init__(self, run, random):
        self.view = view = SimpleNamespace(config=run.config, me=random.getrandbits(60), clock=float)
        view.host, view.budget = (
            SimpleNamespace(random=random, now=float),
            SimpleNamespace(held_out_bytes=1e6),
        )
        view.memory = SimpleNamespace(locate=lambda _: 0, take=lambda nbytes: np.empty(nbytes, np.uint8))
        view.event_buffer = SimpleNamespace(recollection=None, troubles=[])
        self.buffer, self.folder, self.calls = ReplayBuffer(run.config, random, None), SmallDisk(run), []
        reservoirs = self.buffer.reservoir, EvalBuffer(view).reservoir
        self.carry_over = CarryOver(
            view, reservoirs, self.buffer.undone, self.folder, lambda *call: self.calls.append(call)
        )

    def wait_for_disk(self):
        while self.calls:
            work, done = self.calls.pop()
            done(work())

    def add(self, step, schema, chance, kind="k"):
        columns = Columns(schema, ROWS, np.zeros(64 * ROWS, np.uint8))
        self.buffer.add(Span(PutId(0, 1, step, kind, ROWS), 0, ROWS), columns, 1, 0.0, chance)
        self.buffer.reweigh(None)
        self.carry_over.note_fresh(self.buffer.schemas)
        self.carry_over.tick(has_trainers=False)
        self.wait_for_disk()


def read_record(directory):
    if not (path := directory / "record").exists():
        return LogState(), 0, {}, []
    kind = tuple[dict[str, bytes], int, dict[int, int], list[KeptCheckpoint]]
    packed, *rest = msgpack.decode(path.read_bytes(), type=kind)
    return LogState.unpack(packed), *rest


class Job:
    def __init__(self, directory, nodes, random):
        self.directory, self.random, self.batches = directory, random, []
        self.state, self.version, self.forks, self.kept = read_record(directory)
        self.nodes = [Node(Run.open(directory), random) for _ in range(nodes)]
        for stager in [id for id, account in self.state.accounts.items() if account.live]:
            self.state.enter(Lost(stager))
        if self.state.closed:
            self.state.enter(PhaseChange(Phase.RUNNING, 0.0))
        self.enter(*(Joined(node.view.me, "stager", "") for node in self.nodes))
        self.follow_retrains()
        for node in self.nodes:
            node.wait_for_disk()
            node.carry_over.tick(has_trainers=False)
        self.report()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        record = self.state.pack(), self.version, self.forks, self.kept
        (self.directory / "record").write_bytes(msgpack.encode(record))

    @property
    def retraining(self):
        return self.kept[-1].commit.retraining if self.kept else Retraining()

    def follow_retrains(self):
        for node in self.nodes:
            node.buffer.undone.follow(Undone(retraining=self.retraining))

    def enter(self, *entries):
        for entry in entries:
            self.state.enter(entry)
        self.state.review_past()
        for node in self.nodes:
            node.view.members, node.view.assignment = [each.view.me for each in self.nodes], self.state
            node.view.closing = self.state.phase is not Phase.RUNNING
            node.carry_over.follow(self.state.past.for_stagers(len(self.nodes), 30, 30))

    def report(self, last=False):
        for view in (node.view for node in self.nodes):
            self.enter(
                EventBatch(view.me, 1, b"", {}, [], [], last, recollection=view.event_buffer.recollection)
            )

    def round(self):
        self.version, partials = self.version + 1, []
        for node in self.nodes:
            draws = node.buffer.draw(8, fill=True) if node.buffer.ready or node.buffer.seen else []
            node.buffer.mark_used(draws, self.version)
            parts, _ = lay_out(draws, node.view.memory, {})
            batch = [
                ((part.span.put.step, index), part.fresh)
                for part in parts
                for index in range(part.span.lo, part.span.hi)
            ]
            self.batches.append((self.version, batch))
            recorded = sum(len(part.span) for part in parts if part.is_recorded)
            partials.append(partial := PartialSum(0, node.view.me, 0, [], recorded, 0, b""))
            partial.redone = sum(len(part.span) for part in parts if part.is_redone)
            partial.carried = sum(len(part.span) for part in parts if part.is_carried)
        self.enter(Version(Decision(self.version), partials, 0.0))

    def commit(self, retraining=None):
        commit = Commit(
            FileRef("checkpoint", self.version, 0, 0), 0, 0.0, retraining=retraining or self.retraining
        )
        self.kept.append(KeptCheckpoint(commit))
        self.enter(commit)

    def train(self, steps, schema=SCHEMA, chance=1.0):
        for step in steps:
            self.random.choice(self.nodes).add(step, schema, chance)
        while any(node.buffer.ready for node in self.nodes):
            self.round()
            if self.random.random() < 0.3:
                self.commit()
        self.commit()

    def fork(self, decision):
        self.version, self.forks[decision.version] = decision.version, decision.follows
        self.enter(Version(decision, [], 0.0))

    def crash(self):
        for _ in range(self.random.randrange(4)):
            self.round()
        self.fork(Decision(self.version + 1, restores=self.kept[-1].version))
        for node in self.nodes:
            node.buffer.forget_used_after(self.kept[-1].version)

    def retrain(self, which):
        """From scratch, or from the checkpoint that is this share of the way through the list."""
        self.commit()
        takeover = Takeover(
            RetrainRequest(), None if which is None else self.kept[int(which * len(self.kept))]
        )
        self.fork(Decision(self.version + 1, restores=self.version + 1, continues=takeover.continues))
        self.commit(takeover.record(self.version, self.kept[-1]))
        self.follow_retrains()
        for _ in range(self.random.randrange(4)):
            self.round()

    def drain(self):
        while any(node.buffer.undone.samples for node in self.nodes):
            self.round()
        self.stop()

    def stop(self):
        self.save()
        self.report(last=True)
        self.enter(PhaseChange(Phase.CLOSED, 0.0))
        for node in self.nodes:
            node.carry_over.tidy()
            node.wait_for_disk()

    def save(self):
        self.commit()
        self.enter(PhaseChange(Phase.CLOSING, 0.0))
        for node in self.nodes:
            while not node.carry_over.may_sign_off:
                node.carry_over.save()
                node.wait_for_disk()

    def fill(self):
        self.random.choice(self.nodes).folder.room_bytes = self.random.randrange(4000)
        self.stop()

    def kill(self):
        """In mid-job, or once the files are written and before any keeper has heard of them."""
        if self.random.random() < 0.7:
            return self.crash()
        self.save()
        self.enter(*(Lost(node.view.me) for node in self.nodes), PhaseChange(Phase.CLOSED, 0.0))

    @staticmethod
    def saved(directory):
        folder, samples = Folder(Run.open(directory)), set()
        for save in read_record(directory)[0].past.saves:
            for name, path in folder.find(save).items():
                with path.open("rb") as file:
                    for label, _, _ in SampleReader(file) if name.stager not in save.drawn else ():
                        samples |= {(label.span.put.step, at) for at in range(label.span.lo, label.span.hi)}
        return samples
