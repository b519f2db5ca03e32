"""A rank's notes, on a file system that does not answer."""

import os
import signal

import pytest

from headrace.ring.endings import endings_of_node
from headrace.ring.notes import notes_of_node
from tests.clients.build import need, run
from tests.producer.rig import each_client
from tests.system.rig import PATIENCE_S

HUNG_DISK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#include <unistd.h>
#define HUNG(name) int name(const char *path, int flags, int mode) { \
    while (strstr(path, "/logs/") && access(GATE, F_OK)) usleep(1000); \
    return ((int (*)(const char *, int, int))dlsym(RTLD_NEXT, #name))(path, flags, mode); }
HUNG(open) HUNG(open64)
"""
RANK = """
import pathlib, sys, numpy as np
with Producer(sys.argv[1], rank=0, node="node") as out:
    out.put(0, x=np.ones(3))
pathlib.Path(sys.argv[1], "closed").touch()
"""


@each_client
@pytest.mark.parametrize("feeder", ["absent", "paused"])
def test_no_call_waits_for_its_note_but_the_exit_does(make_world, monkeypatch, feeder):
    need("cc")
    world = make_world("[simulation]\nranks_per_member = 1\n")
    source, shim, gate = (world.directory / name for name in ("hung.c", "hung.so", "gate"))
    source.write_text(HUNG_DISK)
    run("cc", "-shared", "-fPIC", f'-DGATE="{gate}"', source, "-o", shim, "-ldl")
    if feeder == "paused":
        process = world.spawn()
        world.until(lambda: world.keeper.reports)
        process.send_signal(signal.SIGSTOP)
    monkeypatch.setenv("LD_PRELOAD", f"{os.environ.get('LD_PRELOAD', '')} {shim}")
    rank = world.spawn_rank(RANK)
    world.until((world.directory / "closed").exists)
    assert not endings_of_node(world.run, "node")
    gate.touch()
    assert rank.wait() == 0
    assert [words.how for words, _ in endings_of_node(world.run, "node")] == ["finished"]
    assert len(notes_of_node(world.run, "node")) == (feeder == "absent")


def test_an_opening_and_a_close_each_wait_for_their_note(world, monkeypatch):
    """Since the rank may be killed once they return. Here an errand is run only by the wait for it."""
    errands = []

    def run_errands(most_s=1.0):
        while errands:
            errands.pop(0)()

    monkeypatch.setattr("headrace.producer.producer.start_errand", errands.append)
    monkeypatch.setattr("headrace.producer.producer.await_errands", run_errands)
    with world.producer():
        assert notes_of_node(world.run, "node")
    assert endings_of_node(world.run, "node")


# No thread ends, so whichever could take the signal is still there when it comes.
SHIELDED_RANK = """
import os, signal, sys, time
from headrace.producer import producer
producer.leave_note = lambda *_: time.sleep(1000)
out = Producer(sys.argv[1], node="node")
assert not signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGTERM})
os.kill(os.getpid(), signal.SIGTERM)
os._exit(0 if signal.sigpending() == {signal.SIGTERM} else 1)
"""


def test_no_thread_takes_a_signal_that_the_simulation_has_blocked(world, monkeypatch):
    monkeypatch.setenv("OPENBLAS_NUM_THREADS", "1")  # NumPy's threads would
    assert world.spawn_rank(SHIELDED_RANK).wait() == 0


FINALIZED_RANK = """
import sys, numpy as np
def steps():
    with Producer(sys.argv[1], node="node") as out:
        yield out.put(0, x=np.ones(3))
next(unfinished := steps())
"""


def test_a_rank_that_is_closed_as_the_interpreter_ends_leaves_its_note_and_exits(world):
    assert world.spawn_rank(FINALIZED_RANK).wait(PATIENCE_S) == 0
    assert [words.how for words, _ in endings_of_node(world.run, "node")] == ["aborted"]
