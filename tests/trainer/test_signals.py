"""Signal handlers wait while a trainer works."""

import os
import signal
import time

import pytest

from headrace.trainer.loop import signals


@pytest.fixture
def calls():
    calls = []
    before = signal.signal(signal.SIGUSR1, lambda *_: calls.append("handler"))
    yield calls
    signal.signal(signal.SIGUSR1, before)


def test_a_handler_runs_once_the_work_gives_way_or_ends(calls):
    handler = signal.getsignal(signal.SIGUSR1)
    with signals.held():
        with signals.held():
            signal.raise_signal(signal.SIGUSR1)
        calls.append("work")
        with signals.let_through():
            signal.raise_signal(signal.SIGUSR1)
        signal.raise_signal(signal.SIGUSR1)
        calls.append("more work")
    assert calls == ["work", "handler", "handler", "more work", "handler"]
    assert signal.getsignal(signal.SIGUSR1) is handler


def test_a_second_ctrl_c_is_not_held(calls):
    before = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt), signals.held():
            for press in ("first", "second"):
                signal.raise_signal(signal.SIGINT)
                calls.append(press)
    finally:
        signal.signal(signal.SIGINT, before)
    assert calls == ["first"]


@pytest.mark.filterwarnings("ignore:.*fork")
def test_nothing_is_held_in_a_child_that_was_forked_meanwhile(calls):
    with signals.held():
        if not (child := os.fork()):
            signal.raise_signal(signal.SIGUSR1)
            os._exit(0 if calls else 1)
    assert os.waitpid(child, 0)[1] == 0


def test_a_signal_is_not_lost_with_a_generator_that_held_it():
    def loop():
        with signals.held():
            yield

    before = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt):
            for _ in loop():
                signal.raise_signal(signal.SIGUSR1)
                break
            for _ in range(6000):  # until the handler raises
                time.sleep(0.01)
    finally:
        signal.signal(signal.SIGUSR1, before)


def test_a_hold_that_is_ended_early_holds_nothing_more(calls):
    with signals.held() as hold:
        with signals.let_through():
            hold.end()
        signal.raise_signal(signal.SIGUSR1)
        assert calls == ["handler"]


def test_a_dead_workers_error_waits_for_the_work_and_is_passed_over_at_exit():
    def raise_as_pytorch_does(*_):
        raise RuntimeError("A worker is killed")

    before, done = signal.signal(signal.SIGCHLD, raise_as_pytorch_does), []
    try:
        with signals.heedless_of_workers(), signals.held(), signals.let_through():
            signal.raise_signal(signal.SIGCHLD)
        with pytest.raises(RuntimeError), signals.held():
            signal.raise_signal(signal.SIGCHLD)
            done.append("work")
    finally:
        signal.signal(signal.SIGCHLD, before)
    assert done
