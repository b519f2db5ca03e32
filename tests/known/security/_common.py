"""A small live run, and a second user of the machine. Only root can start a process as another user."""

import inspect
import json
import os
import socket
import struct
import subprocess
import sys
import tempfile
import textwrap
import threading
import time
import traceback
from contextlib import contextmanager, suppress
from pathlib import Path

NOBODY = 65534

SIMULATION = """
import sys, time
from pathlib import Path
import numpy as np
import headrace

notes = Path(sys.argv[1])
with headrace.Producer() as out, (notes / "puts").open("a", buffering=1) as log:
    for step in range(3000):
        if (notes / "finish").exists():
            break
        x = np.random.rand(64, 16).astype("f4")
        out.put(step, x=x, y=x.sum(1, keepdims=True))
        print(time.time(), file=log)
        time.sleep(0.1)
"""

TRAINING = """
import sys, time
from pathlib import Path
import torch
import headrace

torch.manual_seed(0)
model = torch.nn.Linear(16, 1)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.01))
with (Path(sys.argv[1]) / "steps").open("a", buffering=1) as log:
    for batch in trainer.batches(32):
        loss = (model(batch["x"]) - batch["y"]).square().mean()
        loss.backward()
        trainer.step(loss)
        print(time.time(), file=log)
        time.sleep(0.02)
"""

# The interpreter's own files may be out of that user's reach, so all is imported first.
_PRELUDE = f"""
import array, encodings.idna, fcntl, json, os, random, re, select, signal, socket, ssl, struct, sys, threading, time
def say(value):
    print(json.dumps(value), flush=True)
os.setgroups(json.loads(sys.argv[2]))
os.setgid({NOBODY})
os.setuid({NOBODY})
signal.alarm(110)
"""


class CannotTell(Exception):
    pass


def main(check):
    """`check` returns whether the bug showed, and a line about it."""
    os.environ.setdefault("OMP_NUM_THREADS", "1")
    try:
        showed, line = check()
    except Exception as error:
        if not isinstance(error, CannotTell):
            traceback.print_exc()
        print(f"COULD NOT TELL: {error}")
        sys.exit(2)
    print(f"{'BUG' if showed else 'OK'}: {line}")
    sys.exit(int(showed))


@contextmanager
def stranger(function, *arguments, groups=(), uses=()):
    """Runs `function` as the user nobody, with no secret. What it passes to `say` comes out of `hear`."""
    if os.geteuid() != 0:
        raise CannotTell("only root can start a process as another user")
    sources = [textwrap.dedent(inspect.getsource(each)) for each in (*uses, function)]
    program = "\n".join([_PRELUDE, *sources, f"{function.__name__}(*json.loads(sys.argv[1]))"])
    process = subprocess.Popen(
        [sys.executable, "-I", "-c", program, json.dumps(arguments), json.dumps(groups)],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, cwd="/", env={},
    )  # fmt: skip
    try:
        yield process
    finally:
        process.kill()
        process.communicate()


def hear(process):
    if not (line := process.stdout.readline()):
        raise CannotTell("the other user's process ended early")
    return json.loads(line)


@contextmanager
def workplace():
    """A directory like one on a scratch file system: others may look in it, under the usual umask."""
    before = os.umask(0o022)
    try:
        with tempfile.TemporaryDirectory() as name:
            os.chmod(name, 0o755)
            (Path(name) / "sim.py").write_text(SIMULATION)
            (Path(name) / "train.py").write_text(TRAINING)
            yield Path(name)
    finally:
        os.umask(before)


def commands(place):
    return {
        "simulation": [sys.executable, str(place / "sim.py"), str(place)],
        "training": [sys.executable, str(place / "train.py"), str(place)],
    }


def headrace_command(*arguments):
    return [str(Path(sys.executable).with_name("headrace")), *map(str, arguments)]


def run_command(place, *options):
    given = [f"--{role}={' '.join(argv)}" for role, argv in commands(place).items()]
    return headrace_command("run", place / "run", *given, *options)


@contextmanager
def live_run(place, **options):
    import headrace

    with headrace.LocalRun(place / "run", **(commands(place) | options)) as run:
        await_training(place)
        yield run


def await_training(place):
    if not until(lambda: len(times(place, "steps")) > 20, 60):
        raise CannotTell("the run did not begin to train")


def times(place, name, since=0.0):
    """When the simulation ended each put ("puts"), or the training loop each step ("steps")."""
    text = (place / name).read_text() if (place / name).exists() else ""
    return [at for at in map(float, text.split("\n")[:-1]) if at >= since]


def longest_gap(place, name, start, stop):
    marks = [start, *(at for at in times(place, name, start) if at <= stop), stop]
    return max(later - earlier for earlier, later in zip(marks, marks[1:]))


def until(condition, seconds):
    give_up_at = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < give_up_at:
        time.sleep(0.05)
    return result


def abstract_names(pid):
    """The abstract Unix sockets on which that process listens. Anybody can read them in /proc/net/unix."""
    import psutil

    inodes = set()
    for descriptor in psutil.Process(pid).net_connections("unix"):
        with suppress(FileNotFoundError):
            inodes.add(os.stat(f"/proc/{pid}/fd/{descriptor.fd}").st_ino)
    rows = [line.split() for line in Path("/proc/net/unix").read_text(errors="replace").splitlines()[1:]]
    return [
        r[7] for r in rows if len(r) == 8 and r[3] == "00010000" and int(r[6]) in inodes and r[7][0] == "@"
    ]


def tcp_ports(pid):
    import psutil

    return [c.laddr.port for c in psutil.Process(pid).net_connections("tcp") if c.status == "LISTEN"]


def leave_a_lingering_socket(name, seconds):
    """For the other user. Sends that abstract socket one byte, with a descriptor that is slow to close.

    It is the last reference to a TCP socket with SO_LINGER and unsent data. Whoever closes it waits for
    `seconds`, or until the socket that is returned here is closed. None if no descriptor could be left there.
    """
    for _ in range(50):
        sink, slow = socket.socket(), socket.socket()
        sink.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1024)
        sink.bind(("127.0.0.1", 0))
        sink.listen()
        slow.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
        slow.connect(sink.getsockname())
        slow.send(bytes(1 << 20), socket.MSG_DONTWAIT)
        slow.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, seconds))
        callers = [socket.socket(socket.AF_UNIX) for _ in range(30)]  # the last waits behind the others
        try:
            for caller in callers:
                caller.connect("\0" + name[1:])
            socket.send_fds(callers[-1], [b"x"], [slow.fileno()])
            closing = threading.Thread(target=slow.close)
            closing.start()
            closing.join(0.3)
            if not closing.is_alive():  # or else the listener was quicker, and the last close was ours
                return sink
        except OSError:
            pass
        finally:
            for caller in callers:
                caller.close()
        sink.close()
        slow.close()
    return None
