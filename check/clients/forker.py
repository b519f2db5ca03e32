"""Starts trainers and followers by forking, since importing PyTorch takes seconds.

Each is moved to its node's network and clocks, and orphaned, so that it becomes the cluster's child.
"""

import ctypes
import json
import os
import sys
from pathlib import Path
from typing import Any

import torch
import torch._dynamo  # an optimizer imports it at its first step

from check.clients import follower, frameworks, loop, team

CLONE_NEWTIME = 0x80


def fork_trainers() -> dict[str, Any]:
    """One for each line of the input. It returns only in a trainer, with that one's job."""
    libc = ctypes.CDLL(None)
    print("ready", flush=True)
    for line in sys.stdin:
        job, network, clock, uptime_s, environment, log = json.loads(line)
        frameworks.preload(job["mix"]["framework"])
        if child := os.fork():
            os.waitpid(child, 0)
            continue
        if uptime_s:  # which holds for children only
            assert libc.unshare(CLONE_NEWTIME) == 0
            Path("/proc/self/timens_offsets").write_text(f"monotonic {uptime_s} 0")
        if trainer := os.fork():
            print(trainer, flush=True)
            os._exit(0)
        os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
        for descriptor in (1, 2):
            os.dup2(os.open(log, os.O_WRONLY | os.O_CREAT | os.O_APPEND), descriptor)
        assert libc.setns(os.open(network, os.O_RDONLY), 0) == 0
        if hasattr(libc, "use_clock"):
            libc.use_clock(clock.encode())
        os.environ.update(environment)
        torch.seed()
        return dict(job)
    sys.exit()


if __name__ == "__main__":
    ours = fork_trainers()
    script = team if ours["mix"]["team"] else frameworks if ours["mix"]["framework"] else loop
    (follower if "follows" in ours else script).run(ours)
