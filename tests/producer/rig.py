"""Real feeders on the real wire, between a stand-in keeper and stand-in stagers that note what they get."""

import os
import subprocess
import sys
import time
from collections import Counter, defaultdict
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec
import numpy as np
import pytest

from headrace.core.columns import LENGTH, Columns, parse_schema
from headrace.core.host import Receiver
from headrace.core.layout import Layout, Member
from headrace.core.messages import Ask, FeederAssignment, FeederJoin, Hello, Taken
from headrace.core.samples import Permutation
from headrace.core.settings.run import Run, create_secret
from headrace.core.stored.records import Doubted, Dropped, Held, Phase, unpack_rows
from headrace.core.transfer.relay import Children
from headrace.feeder.service import FeederService
from headrace.producer.producer import Producer
from headrace.ring.endings import forget_spares
from headrace.transport.host import RealHost
from tests.clients.native import NativeProducer

each_client = pytest.mark.parametrize("client", ["python", "c"])

FEEDER = (
    "import sys; from headrace.core.settings.run import Run; from headrace.feeder.service import run_feeder; "
    "run_feeder(Run.open(sys.argv[1]), 'node', '127.0.0.1')"
)


class Keeper(Receiver):
    def __init__(self, host, every_s):
        self.host, self.children = host, Children(host, 16, self._on_reports)
        self.assignment = FeederAssignment(1, [], every_s, Phase.RUNNING, 1.0, None, [], 8, [], {})
        self.rows, self.counts, self.reports, self.last_batch = [], Counter(), {}, {}
        self.calls = []  # of `forget`
        self.confirming, self.sightings, self.rows_by_writer = True, [], defaultdict(list)
        self.address = host.listen("127.0.0.1:0", self, limit=64)
        self._heartbeat()

    def of(self, kind, writer=None):
        """A feeder repeats those of its predecessor's rows that were not confirmed."""
        return [
            row for row in (self.rows_by_writer[writer] if writer else self.rows) if isinstance(row, kind)
        ]

    def on_message(self, link, message, payload):
        if isinstance(message, Ask):  # a run that attaches wants the ledger, and there is none
            return link.close()
        assert isinstance(message, FeederJoin)
        self._broadcast()  # or the child would be greeted with settings that the test has since changed
        self.children.accept(link, message)

    def _on_reports(self, reports):
        for report in reports:
            self.reports[report.feeder] = report
            for batch in report.event_batches:
                if batch.number == self.last_batch.setdefault(batch.writer, report.durable) + 1:
                    self.last_batch[batch.writer] += 1
                    self.rows += (rows := unpack_rows(batch.rows))
                    self.rows_by_writer[batch.writer] += rows
                    self.sightings += batch.sightings
                    self.calls += batch.lives.recanted if batch.lives else []
                    self.counts.update(batch.counts)

    def _broadcast(self):
        durable = dict(self.last_batch) if self.confirming else {}
        self.children.broadcast(msgspec.structs.replace(self.assignment, durable=durable))

    def _heartbeat(self):
        self._broadcast()
        self.host.after(self.assignment.every_s, self._heartbeat)


class Stager(Receiver):
    def __init__(self, host, number):
        self.blocks, self.links = [], {}
        self.answering = True  # blocks; a Hello is always answered
        self.credit = Taken(0).credit
        self.member = Member(number, f"stager-{number}", "", host.listen("127.0.0.1:0", self, limit=24))

    def on_message(self, link, message, payload):
        if isinstance(message, Hello):
            assert (message.to, message.lane) == (self.member.id, "samples")
            self.links[link] = 0
        else:
            assert message.hop == 1
            self.blocks.append((message, payload))
            self.links[link] += 1
        if self.answering or not self.links[link]:
            link.send(Taken(self.links[link], credit=self.credit))

    def on_down(self, link):
        self.links.pop(link, None)

    def catch_up(self):
        self.answering = True
        for link, blocks in self.links.items():
            link.send(Taken(blocks, credit=self.credit))


class World:
    def __init__(self, directory, settings="", groups=2, members=2, every_s=0.05, library=None):
        """Ranks use the C `library` if one is given."""
        self.directory, self.library = directory, library
        create_secret(directory)
        is_keyed = "ranks_per_member" in settings or settings.startswith("id =")  # the link key has these
        (directory / "run.toml").write_text(f"[run]\n{settings}" if is_keyed else "")
        self.host = RealHost(Run.open(directory))
        self.keeper = Keeper(self.host, every_s)
        (directory / "run.toml").write_text(f'[run]\nkeepers = ["{self.keeper.address}"]\n{settings}')
        self.run = Run.open(directory)
        self.groups = [
            [Stager(self.host, 1 + g * members + m) for m in range(members)] for g in range(groups)
        ]
        self.stagers = [stager for group in self.groups for stager in group]
        self.publish(self.groups)
        self.feeders, self.processes, self.closed = {}, [], set()
        self.prefix = []  # of each command that it spawns

    def publish(self, groups):
        layout = Layout(1, tuple(tuple(stager.member for stager in group) for group in groups))
        self.keeper.assignment.layout = msgspec.msgpack.encode(layout)
        self.keeper.assignment.demand_weights = [1.0] * len(groups)

    def feeder(self, node="node"):
        host = RealHost(self.run, self.host.loop)
        service = FeederService(host, self.run, node, "127.0.0.1", lambda: self.closed.add(node))
        self.feeders[node] = (service, host)
        return service.feeder

    def spawn(self, code=FEEDER):
        self.processes.append(
            subprocess.Popen([*self.prefix, sys.executable, "-c", code, str(self.directory)])
        )
        return self.processes[-1]

    def spawn_rank(self, code):
        """`code` finds the name `Producer`."""
        if not self.library:
            return self.spawn(f"from headrace import Producer\n{code}")
        return self.spawn(
            f"import sys, functools; sys.path.insert(0, {str(Path(__file__).parents[2])!r})\n"
            "from tests.clients.native import NativeProducer\n"
            f"Producer = functools.partial(NativeProducer, {str(self.library)!r})\n{code}"
        )

    def producer(self, rank=0, node="node", **more):
        if self.library:
            return NativeProducer(self.library, self.directory, rank=rank, node=node, **more)
        return Producer(self.directory, rank=rank, node=node, **more)

    def producer_and_ring(self):
        """With a path to its ring."""
        before = _rings()
        out = self.producer()
        (path,) = (path for inode, path in _rings().items() if inode not in before)
        return out, path

    def run_for(self, seconds):
        self.host.after(seconds, self.host.stop)
        self.host.run()

    def until(self, condition, timeout_s=60):
        give_up_at = time.monotonic() + timeout_s
        while not condition():
            assert time.monotonic() < give_up_at, "it never happened"
            self.run_for(0.01)

    def delivered(self, receipt):
        """{index: {field: bytes}} of what the stagers got of a put. Nothing may have come twice."""
        samples = {}
        for block, payload in (pair for stager in self.stagers for pair in stager.blocks):
            if _same(block.span.put, receipt):
                indices = Permutation(0, block.span.put).indices(block.span.lo, block.span.hi)
                for index, sample in zip(indices.tolist(), _samples(block, payload), strict=True):
                    assert index not in samples
                    samples[index] = sample
        return samples

    def fates(self, receipt):
        """{what: indices} by the rows: "staged", "doubted", a reason, or the feeder that holds them."""
        fates = defaultdict(set)
        for row in self.keeper.of(Held | Doubted | Dropped):
            if _same(row.span.put, receipt):
                if isinstance(row, Held):
                    what = "staged" if row.hop else row.process
                else:
                    what = "doubted" if isinstance(row, Doubted) else str(row.reason)
                fates[what].update(Permutation(0, row.span.put).indices(row.span.lo, row.span.hi).tolist())
        return fates

    def close(self):
        for process in self.processes:
            process.kill()
            process.wait()
        for service, host in self.feeders.values():
            service.close()
            host.close()
        self.host.close()
        forget_spares(self.run, "node")


def soon(condition):
    """Waits while the world stands still, as for a rank's note: its call gives that only 40 ms."""
    give_up_at = time.monotonic() + 60
    while not (value := condition()):
        assert time.monotonic() < give_up_at, "it never happened"
        time.sleep(0.001)
    return value


@contextmanager
def errands_done():
    """Waits for the threads on which the block's ranks, of either library, read and write their notes."""
    before = set(os.listdir("/proc/self/task"))
    yield
    soon(lambda: set(os.listdir("/proc/self/task")) <= before)


def _rings():
    paths = [path for path in Path("/proc/self/fd").glob("*") if path.exists()]
    rings = {}
    for path in paths:
        with suppress(FileNotFoundError):  # a thread or the garbage collector has closed it since
            if "headrace-ring" in os.readlink(path):
                rings[path.stat().st_ino] = path
    return rings


def _same(put, receipt):
    return all(
        getattr(put, name) == getattr(receipt, name) for name in ("incarnation", "step", "kind", "first")
    )


def _samples(block, payload):
    fields = parse_schema(block.schema)
    columns = Columns(block.schema, len(block.span), payload)
    ragged = [field for field in fields if field.ragged]
    for position in range(len(block.span)):
        parts = columns.cut(position, position + 1)
        sample = {
            field.name: part.tobytes() for field, part in zip(fields, parts[len(ragged) :], strict=True)
        }
        for field, length in zip(ragged, parts, strict=False):
            sample[f"{field.name}.rows"] = int(np.frombuffer(length, LENGTH)[0])
        yield sample
