"""A run whose stager falls silent gives the ring back, and loses nothing that was on the link.

As test_claims.py, but with the real sender and a real outbox, from which bytes are read only as they arrive.
"""

from collections import deque
from random import Random
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from headrace.core.layout import Layout, Member
from headrace.core.messages import Block, FeederAssignment, Taken
from headrace.core.stored.records import Doubted
from headrace.transport.frames import Outbox
from tests.fanout import test_claims
from tests.fanout.test_claims import SAMPLES, Node, PlayedRun, total

LAYOUT = msgspec.msgpack.encode(Layout(1, ((Member(99, "stager", "", ""),),)))


class QueuedLink:
    def __init__(self):
        self.outbox, self.frames, self.taken = Outbox(), deque(), 0
        self.copy_payloads = self.outbox.copy_buffers

    def send(self, message, *payload):
        if isinstance(message, Block):
            before = self.outbox.nbytes
            self.outbox.add(message, payload)
            self.frames.append((message, self.outbox.nbytes - before, sum(map(len, payload))))

    def close(self):
        self.frames.clear()

    def arrivals(self):
        while self.frames:
            block, frame_bytes, payload_bytes = self.frames.popleft()
            payload = np.frombuffer(self.outbox.peek()[frame_bytes - payload_bytes : frame_bytes], np.uint8)
            self.outbox.skip(frame_bytes)
            self.taken += 1
            yield SimpleNamespace(span=block.span, put=block, parts=[payload])


class LinkedRun(PlayedRun):
    def hear(self, durable):
        self.feeder._hear(
            FeederAssignment(1, [], 0.25, self.phase, self.keep_rate, LAYOUT, [], 4, [], durable)
        )

    def work(self, blocks=None):
        sender = self.feeder._sender
        self.feeder._read()
        sender._tick()
        for _ in range(3 * self.sends):
            for link in list(sender._lanes):
                for block in link.arrivals():
                    self.receive(block)
                sender.on_message(link, Taken(link.taken, credit=40_000), b"")
            sender._pump()
        super().work(blocks=0)


@pytest.fixture
def new_node(monkeypatch):
    def make(*arguments):
        node = Node(*arguments)
        node.host.dial = lambda *_, bulk: QueuedLink()
        return node

    monkeypatch.setattr(test_claims, "PlayedRun", LinkedRun)
    return make


def finish(node):
    for run in node.runs * 100:
        run.sends = run.files = True
        run.work()
        node.now += 0.1
    fates = node.finish()
    assert not [row for run in node.runs for row in run.rows if isinstance(row, Doubted) and row.hop]
    return fates


@pytest.mark.parametrize("laggard", [0, 1])
@pytest.mark.parametrize("is_killed", [False, True])
def test_blocks_on_a_silent_link_arrive_intact_long_after_the_ring_has_gone_on(new_node, laggard, is_killed):
    node = new_node(1)
    runs = [node.attach(), node.attach()]
    node.advance(5)
    runs[laggard].sends = False
    node.advance(60)  # which uses the data and the slots again
    (link,) = runs[laggard].feeder._sender._lanes
    queued = [block.span for block, _, _ in link.frames]
    assert {span.put.kind for span in queued} == {"plain", "pairs"}
    if is_killed:
        node.restart_feeder()
    runs[laggard].sends = True
    node.advance(10)
    fates = finish(node)
    assert not any(receipt.dropped for receipt in node.receipts)
    assert total(fates[1 - laggard]) == {"sent": (2 * node.step - 1) * SAMPLES, "no_target": SAMPLES}
    assert total(fates[laggard])["lagged"]
    assert {span.lo in runs[laggard].delivered[span.put] for span in queued} == {not is_killed}


@pytest.mark.parametrize("seed", range(20))
def test_every_sample_has_one_true_fate_whenever_links_fall_silent(new_node, seed):
    random = Random(seed)
    node = new_node(seed, random.choice([2, 4, 8, 100]), random.choice([24, 64, 256]))
    for _ in range(3):
        node.attach()
    for _ in range(40):
        node.advance(random.randint(1, 6))
        run, chance = random.choice(node.runs), random.random()
        if chance < 0.1:
            node.restart_feeder()
        elif chance < 0.3:
            run.keep_rate = random.choice([1.0, random.random()])
        else:
            run.sends, run.files = random.random() < 0.5, random.random() < 0.8
    assert all(total(fates)["sent"] for fates in finish(node))
