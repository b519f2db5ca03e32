"""A rank's notes, on a file system that does not answer."""

import os
import signal

import pytest

from headrace.ring.endings import endings_of_node
from headrace.ring.notes import notes_of_node
from tests.clients.build import need, run
from tests.producer.rig import each_client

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
