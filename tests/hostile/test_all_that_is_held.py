"""Every port, socket and file that a run's processes hold is listed, and another account is refused by each.

The run has a bridged simulation, a team under torchrun, an attached run, a follower and a dashboard. The
list is the kernel's, so whatever a new feature opens is tried too, and a new kind of thing fails the test.
"""

import os
import re
import shlex
import socket
import subprocess
import sys
from collections import defaultdict
from contextlib import ExitStack, suppress
from pathlib import Path

import psutil
import pytest

import headrace
from tests.hostile.test_other_user import as_nobody, needs_owners
from tests.system.rig import ENV, HEADRACE, PATIENCE_S, until

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can start a process as another user")

FILES = {
    "write.py": """
import os, time, adios2, numpy as np
io = (library := adios2.Adios()).declare_io("out")
io.set_engine("SST")
io.set_parameters({"NetworkInterface": "lo", "QueueLimit": "4", "QueueFullPolicy": "Discard"})
with adios2.Stream(io, "sim", "w") as stream:
    for step in range(10**6):
        stream.begin_step()
        stream.write("x", np.ones((64, 8), np.float32), [64, 8], [0, 0], [64, 8])
        stream.write("n", step)
        stream.end_step()
        if os.path.exists("enough"):
            break
        time.sleep(0.1)
""",
    "bridge.toml": 'step = "n"\n[kinds.fields]\ntake = ["x"]\n[sst]\nNetworkInterface = "lo"\n',
    "train.py": """
import torch, headrace
mesh, model = headrace.team_mesh(), torch.nn.Linear(8, 1)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.001), mesh=mesh)
for batch in trainer.batches(32):
    trainer.backward(loss := model(batch["x"]).square().mean())
    trainer.step(loss)
""",
}
TORCHRUN = ["-m", "torch.distributed.run", "--rdzv-backend=c10d", "--rdzv-endpoint=127.0.0.1:0"]
TORCHRUN += ["--local-addr=127.0.0.1", "--nproc-per-node=2"]
NAMELESS = re.compile(r"(pipe|socket|anon_inode):.*|/dev/(null|u?random)")


def all_that_is_held(processes):
    held = defaultdict(set)
    for process in processes:
        with suppress(psutil.NoSuchProcess, FileNotFoundError):  # one that came and went
            held["file"] |= {f"/proc/{process.pid}/{part}" for part in ("mem", "environ")}
            for link in Path(f"/proc/{process.pid}/fd").iterdir():
                with suppress(FileNotFoundError):
                    if not NAMELESS.fullmatch(path := os.readlink(link)):
                        held["file"] |= {str(link), *[path] * (not is_code(path))}
            for each in process.net_connections("all"):
                if is_etcds_way_to_the_journal(process, each):
                    continue
                if each.laddr and not each.raddr and each.status in ("LISTEN", "NONE"):
                    is_file = each.family == socket.AF_UNIX and not each.laddr.startswith("@")
                    address = os.path.join(process.cwd(), each.laddr) if is_file else each.laddr
                    held[each.type].add((each.family, address))
    return held


def is_etcds_way_to_the_journal(process, sock):
    """Anybody can send to it. But etcd never reads it, and closes it only by exiting, which never lingers."""
    is_datagram = (sock.family, sock.type) == (socket.AF_UNIX, socket.SOCK_DGRAM)
    return is_datagram and process.name() == "etcd" and re.fullmatch("@[0-9a-f]{5}", sock.laddr)


def is_code(path):
    """Or another file that is no part of the run, and that a process was just reading."""
    return path.startswith(
        (sys.prefix, sys.base_prefix, str(Path(headrace.__file__).parent), "/proc", "/sys", "/etc")
    )


@needs_owners
def test_another_account_is_refused_by_all_that_a_run_holds(open_folder, monkeypatch):
    monkeypatch.chdir(open_folder)
    for name, text in FILES.items():
        Path(name).write_text(text)
    earlier = set(psutil.Process().children(recursive=True))
    with ExitStack() as exits:
        exits.callback(os.umask, os.umask(0))

        def start(*words):
            pipes = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
            process = exits.enter_context(subprocess.Popen([*HEADRACE, *words], **pipes))
            exits.callback(process.kill)
            return process

        def see_training():
            for run in first, second:
                before = run.status().get("version") or 0
                until(lambda run=run, before=before: (run.status().get("version") or 0) > before + 2)

        bridge = [
            *HEADRACE,
            "bridge",
            "sim",
            "bridge.toml",
            "--writer",
            shlex.join([sys.executable, "write.py"]),
        ]
        training = {"held_out_share": 0.2, "held_out_steps": 1}
        first = headrace.LocalRun(
            "first",
            simulation=bridge,
            training=[sys.executable, *TORCHRUN, "train.py"],
            settings={"training": training},
            env=ENV,
        )
        exits.enter_context(first)
        second = headrace.LocalRun("second", attach="first", training=[sys.executable, "train.py"], env=ENV)
        exits.enter_context(second)
        assert start("dashboard", "first", "--port=0", "--token=known").stdout.readline()
        start("export", "first", "--follow", "-o", "model.pt")
        see_training()
        until(Path("model.pt").exists)

        processes = set(psutil.Process().children(recursive=True)) - earlier
        held = all_that_is_held(processes)
        assert set(held) == {"file", socket.SOCK_STREAM, socket.SOCK_DGRAM}
        assert sum(family != socket.AF_UNIX for family, _ in held[socket.SOCK_STREAM]) >= 20
        assert as_nobody("read_files", sorted(held["file"])) == {}
        assert as_nobody("send_datagrams", [*held[socket.SOCK_DGRAM]]) == []
        assert as_nobody("call", [*held[socket.SOCK_STREAM]], PATIENCE_S) == []
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                assert "--token=known" not in process.cmdline()
                if process.cmdline()[-1:] == ["train.py"] and not process.children():
                    assert int(Path(f"/proc/{process.pid}/coredump_filter").read_text(), 16) == 0

        see_training()
        assert first.exit_codes() == second.exit_codes() == {}
        Path("enough").touch()
        for run in first, second:
            run.wait(PATIENCE_S)
        assert start("ledger", "export", "first", "-o", "tables").wait() == 0
    left = [str(path) for name in ("first", "second", "tables") for path in Path(name).rglob("*")]
    assert any("carry-over/" in path for path in left)
    assert as_nobody("read_files", [*left, "model.pt"]) == {}
