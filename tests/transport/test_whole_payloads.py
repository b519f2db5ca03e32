"""A stripe's thread, native or Python's, reads a large payload in one call, and hashes it on the way."""

import socket
import threading
from random import Random

import numpy as np
import pytest
import xxhash

from headrace.core.messages import Slice
from headrace.core.native import tasks
from headrace.transport.frames import READ_BYTES, BadFrame, Inbox, Outbox
from headrace.transport.link_threads import LinkThreads
from headrace.transport.loop import Loop
from headrace.transport.stripe import TcpStripe


@pytest.fixture(autouse=True, params=["as built", "without C"])
def either_way(request, monkeypatch):
    if request.param == "without C":
        monkeypatch.setattr(tasks, "NATIVE", False)


def framed(payloads):
    outbox = Outbox()
    for payload in payloads:
        outbox.add(Slice(xxhash.xxh3_64_intdigest(payload), 0, 0, 0, 0, 0, 1, 1), (payload,))
    return bytearray(outbox.peek())


def received(stream, random):
    """The payloads that come out, when these bytes are sent in pieces of any size."""
    ours, theirs = socket.socketpair()

    def send():
        with theirs:
            while stream:
                del stream[: theirs.send(stream[: random.choice([1, 63, 1025, 70_000])])]

    sender = threading.Thread(target=send)
    sender.start()
    loop, payloads, ends = Loop(), [], []
    threads = LinkThreads(
        loop,
        lambda _, nbytes: np.empty(nbytes, np.uint8),
        lambda _, payload: payloads.append(payload.tobytes()),
        lambda failure: (ends.append(failure), threads.stop(), loop.stop()),
    )
    threads.add(TcpStripe(ours, Inbox(), Outbox(), ""))
    loop.run()
    loop.close()
    sender.join()
    if isinstance(ends[0], BadFrame):
        raise ends[0]
    return payloads


@pytest.mark.parametrize("odd", [-1024, -65, -1, 0, 1, 63, 64, 65, 1023, 1024, 1025])
def test_payloads_of_any_length_arrive_whole(odd):
    random = Random(odd)
    payloads = [random.randbytes(n) for n in (2 * READ_BYTES + odd, 0, 7, READ_BYTES + odd, (1 << 20) + odd)]
    assert received(framed(payloads), random) == payloads


@pytest.mark.parametrize("from_end", [1, 65, READ_BYTES, 3 * READ_BYTES])
def test_a_flipped_bit_is_refused(from_end):
    random = Random(from_end)
    stream = framed([random.randbytes(3 * READ_BYTES)])
    stream[-from_end] ^= 1
    with pytest.raises(BadFrame, match="payload is corrupt"):
        received(stream, random)


@pytest.mark.parametrize("lacking", [1, 2 * READ_BYTES])
def test_a_payload_that_is_cut_short_is_not_delivered(lacking):
    assert received(framed([bytes(3 * READ_BYTES)])[:-lacking], Random(lacking)) == []
