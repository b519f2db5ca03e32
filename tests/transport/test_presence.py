"""A stager counts the trainers that are alive on its node."""

import os
import signal

from headrace.core.settings.config import Config
from headrace.core.settings.run import Run
from headrace.transport.presence import Seat, count_trainers


def test_a_seat_is_counted_on_its_own_node_until_it_is_released(tmp_path):
    run = Run(tmp_path, Config(), os.urandom(32))
    seats = [Seat(run, node, lambda: None) for node in ("a", "a", "b")]
    for seat in seats + seats:
        seat.take()
    assert [count_trainers(run, node) for node in "abc"] == [2, 1, 0]
    seats[0].release()
    assert count_trainers(run, "a") == 1


def test_a_killed_trainer_is_not_counted_though_its_worker_lives_on(tmp_path):
    run = Run(tmp_path, Config(), os.urandom(32))
    (ready, tell_ready), (done, tell_done) = os.pipe(), os.pipe()
    if not (trainer := os.fork()):
        try:
            os.close(tell_done)
            seat = Seat(run, "a", lambda: None)
            seat.take()
            if not os.fork():
                os.write(tell_ready, b"!")
            os.read(done, 1)
        finally:
            os._exit(0)
    try:
        os.close(tell_ready)
        assert os.read(ready, 1) and count_trainers(run, "a") == 1
        os.kill(trainer, signal.SIGKILL)
        os.waitpid(trainer, 0)
        assert count_trainers(run, "a") == 0
    finally:
        for end in ready, done, tell_done:
            os.close(end)
