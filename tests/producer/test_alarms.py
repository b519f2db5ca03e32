"""A signal's handler may raise anything at any point. That reaches the program, and harms no sample."""

import errno
import signal
import socket
import sys
from contextlib import nullcontext
from itertools import count

import numpy as np
import pytest

from headrace import HeadraceError
from headrace.core.handlers import tolerating
from headrace.core.stored.records import Offered, RankClosed
from headrace.ring import handover
from headrace.ring.writer import RingWriter
from tests.producer.test_ring import drained

ERRORS = [TimeoutError(), OSError(errno.ETIME, "slow"), BrokenPipeError(errno.EPIPE, "mine"), RuntimeError()]


@pytest.fixture(params=ERRORS, ids=lambda error: type(error).__name__)
def error(request):
    """What the handler of SIGUSR1 raises."""

    def handler(*_):
        raise request.param

    before = signal.signal(signal.SIGUSR1, handler)
    yield request.param
    signal.signal(signal.SIGUSR1, before)


def interrupted(line, error, call):
    """Signals before that line of those that the call runs in handover.py. Returns whether it ran so many."""
    lines = count()

    def trace(frame, event, _):
        if event == "line" and next(lines) == line:
            signal.raise_signal(signal.SIGUSR1)
        return trace if frame.f_code.co_filename == handover.__file__ else None

    before = sys.gettrace()
    sys.settrace(trace)
    try:
        call()
    except type(error) as raised:
        assert raised is error
        error.__traceback__ = None
        return True
    finally:
        sys.settrace(before)
    assert next(lines) <= line, "the handler's exception was swallowed"
    return False


def put(out, step):
    return out.put(step, "k", x=np.full((2, 2), step + 1.0))


def check_later_pairs(world, out, step):
    """A pair waits in the ring, so it would show a feeder that had emptied it."""
    for at in range(step, step + 6, 2):
        first = put(out, at)
        small = out.put(at, "small", x=np.ones(1))
        world.until(lambda: small.staged)  # noqa: B023
        put(out, at + 1)
        world.until(lambda: world.delivered(first))  # noqa: B023
        assert world.delivered(first)[0]["x"] == np.full(4, at + 1.0).tobytes()
    assert not world.keeper.of(RankClosed)


def test_an_exception_at_any_line_of_an_offer_or_a_ringing_is_the_programs(world, error):
    out = world.producer()
    out.declare("k", tile=(2, 2), target_after=1)
    world.feeder()
    steps = count()
    for least in 20, 3:  # first the offer, and then the ringing
        line = 0
        while interrupted(line, error, lambda: put(out, next(steps))):
            line += 1
        assert line >= least
    check_later_pairs(world, out, next(steps))


def test_a_byte_that_cannot_be_sent_does_not_make_the_rank_hang_up(world, monkeypatch):
    def send(*_):
        raise OSError(errno.ENOBUFS, "No buffer space available")

    world.feeder()
    out = world.producer()
    out.declare("k", tile=(2, 2), target_after=1)
    with monkeypatch.context() as patch:
        patch.setattr(socket.socket, "send", send)
        put(out, 0)
    check_later_pairs(world, out, 1)


def test_a_feeder_takes_no_ring_that_it_has_given_up(world, caplog):
    world.feeder()
    out = world.producer()
    first = put(out, 0)
    world.until(lambda: first.staged)
    out._doorbell._hang_up()
    put(out, 1)
    world.until(lambda: "has hung up once already" in caplog.text)


def test_only_a_handlers_exception_passes(error, tmp_path):
    with tolerating(OSError):
        (tmp_path / "missing").read_text()
    with pytest.raises(type(error)), tolerating(Exception):
        signal.raise_signal(signal.SIGUSR1)


def test_a_handler_may_delete_its_arguments_and_a_sockets_timeout_is_no_handlers():
    def handler(number, frame):
        del number, frame
        raise TimeoutError

    before = signal.signal(signal.SIGUSR1, handler)
    with pytest.raises(TimeoutError), tolerating(OSError):
        signal.raise_signal(signal.SIGUSR1)
    signal.signal(signal.SIGUSR1, before)
    one, other = socket.socketpair()
    with one, other, tolerating(OSError):
        one.settimeout(1e-3)
        one.recv(1)


@pytest.mark.parametrize(("closes_in", "fails"), [("begin", True), ("_take_slot", True), ("end", False)])
def test_a_put_under_which_a_handler_closes_is_offered_if_and_only_if_it_returns(
    world, monkeypatch, closes_in, fails
):
    (out, drain), method = drained(world), getattr(RingWriter, closes_in)
    put(out, 0)
    monkeypatch.setattr(RingWriter, closes_in, lambda writer: out.close() or method(writer))
    with pytest.raises(HeadraceError, match="is closed") if fails else nullcontext():
        put(out, 1)
    assert [row.put.step for row in drain() if isinstance(row, Offered)] == ([0] if fails else [0, 1])
