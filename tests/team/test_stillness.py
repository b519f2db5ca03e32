import threading
from functools import partial
from types import SimpleNamespace

from headrace.trainer.team.board import Stillness
from tests.system.rig import until


def test_a_native_wait_may_be_a_collective_and_other_native_calls_are_not():
    locks, stillness = [threading.Lock(), threading.Lock()], Stillness()
    request = SimpleNamespace(compute=partial(locks[0].acquire), wait=partial(locks[1].acquire))

    def loop():
        request.compute()
        request.wait()

    assert all(lock.acquire() for lock in locks)
    (thread := threading.Thread(target=loop, daemon=True)).start()
    until(lambda: stillness.look(thread) > 1 and not stillness.may_be_in_a_collective)
    locks[0].release()
    until(lambda: stillness.look(thread) > 1 and stillness.may_be_in_a_collective)
    locks[1].release()
