"""Somebody without the secret stops training by holding silent connections to etcd's client port.

Promised: every process's sockets are bounded, etcd's included, and the run recovers by itself. The documents now say
that "enough of them would stall the run", since the code that hung up on such callers was removed and its tests weakened.
Happens: the keepers have a limit of 1,100 descriptors here, so that few connections do it. While a caller on loopback holds that many to
each member, the links that exist go on working. But once the leading keeper dies, no version comes for as long as they are held. In the control the takeover takes under a second.
Cause: etcd waits for ever for a TLS handshake on that port, and accepts nobody else once it is full. It is the port which storage/etcd/settings.py, `_places`, puts on the keeper's
public address; storage/etcd/process.py, `_report_crowd`, only logs.
"""

import contextlib
import os
import resource
import signal
import socket
import time
from pathlib import Path

import _tools as tools

LIMIT, CROWD, SECONDS = 1100, 1100, 25


def simulate(stop):
    import numpy as np

    import headrace

    with headrace.Producer() as out:
        for step in range(2000):
            if Path(stop).exists():
                break
            out.put(step, x=np.ones((64, 4), "f4"))
            time.sleep(0.05)


def train(notes):
    import torch

    import headrace

    model = torch.nn.Linear(4, 1)
    trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 1e-3))
    with open(notes, "a", 1) as file:
        for batch in trainer.batches(16):
            loss = model(batch["x"]).square().mean()
            loss.backward()
            if trainer.step(loss).applied:
                print(time.monotonic(), file=file)


def is_open(sock):
    try:
        return bool(sock.recv(1, socket.MSG_DONTWAIT))
    except BlockingIOError:
        return True
    except OSError:
        sock.close()
        return False


def longest_gap_s(scratch, crowd_size):
    """Between versions, over the 25 s after the leading keeper is killed, to be restarted at once."""
    import tomllib

    import headrace

    scratch.mkdir()
    limited = lambda name, argv: (
        ["prlimit", f"--nofile={LIMIT}", *argv] if name.startswith("keeper") else argv
    )
    with headrace.LocalRun(
        scratch / "run", simulation=tools.me("simulate", scratch / "stop"), training=tools.me("train", scratch / "steps"),
        keepers=3, wrap=limited,
    ) as run:  # fmt: skip
        tools.until(lambda: len(tools.lines(scratch / "steps")) > 100, "training")
        keepers = [
            keeper.split(":")
            for keeper in tomllib.loads((scratch / "run/run.toml").read_text())["run"]["keepers"]
        ]
        if not all(host.startswith("127.") for host, _ in keepers):
            raise tools.CannotTell("the keepers are not on loopback")
        crowds = {(host, int(port) + 1): [] for host, port in keepers}

        def hold(seconds):
            end = time.monotonic() + seconds
            while time.monotonic() < end:
                for address, crowd in crowds.items():
                    crowd[:] = filter(is_open, crowd)
                    with contextlib.suppress(OSError):
                        for _ in range(crowd_size - len(crowd)):
                            crowd.append(sock := socket.create_connection(address, 0.2))
                            sock.setblocking(False)
                time.sleep(0.1)

        leader = run.status()["keeper"]
        hold(3)
        os.kill(run.pid(f"keeper-{leader}"), signal.SIGKILL)
        began = time.monotonic()
        hold(SECONDS)
        ended = time.monotonic()
        for sock in (sock for crowd in crowds.values() for sock in crowd):
            sock.close()
        times = [
            began,
            *(at for at in map(float, tools.lines(scratch / "steps")) if began < at < ended),
            ended,
        ]
    return max(later - earlier for earlier, later in zip(times, times[1:]))


def judge(scratch):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    control_s, crowded_s = longest_gap_s(scratch / "control", 0), longest_gap_s(scratch / "crowded", CROWD)
    return crowded_s > max(10, 3 * control_s), (
        f"after the leader was killed, no version came for {crowded_s:.1f} s of {SECONDS} beside silent callers, "
        f"and for {control_s:.1f} s with none"
    )


tools.main(judge, simulate=simulate, train=train)
