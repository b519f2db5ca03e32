"""A run with roles started by hand, as in docs/guides/machines.md. Each machine has its own run directory."""

import json
import os
import shutil
import signal
import subprocess
import sys
import uuid
from pathlib import Path

from _harness import CONTROL, HEADRACE, CannotTell, command, confine, must, shell, until, within  # noqa: F401

PROGRAMS = [sys.executable, str(Path(__file__).absolute().with_name("_programs.py"))]
WORKERS = "rank", "trainer", "stager", "feeder"


class Rig:
    def __init__(self, top):
        self.top, self.notes, self.work, self.processes = top, top / "notes", top / "work", {}
        self.notes.mkdir()

    def create(self, keepers=3, shared=False, **settings):
        """`work` is the directory of the machine with the workers. If `shared`, it is everybody's."""
        self.everyone, self.shared = range(keepers), shared
        must("init", self.work, "--keepers", self.addresses(7000))
        text = (self.work / "run.toml").read_text()
        settings["training"] = {"checkpoint_every_s": 1} | settings.get("training", {})
        for table, values in settings.items():
            lines = "".join(f"{key} = {json.dumps(value)}\n" for key, value in values.items())
            text = text.replace(f"\n[{table}]\n", f"\n[{table}]\n{lines}")
        (self.work / "run.toml").write_text(text)
        for index in () if shared else self.everyone:
            self.furnish(self.machine(index))

    def addresses(self, first_port):
        return ",".join(f"127.0.0.1:{first_port + 10 * index}" for index in self.everyone)

    def furnish(self, directory):
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        for name in "run.toml", "secret":
            shutil.copy(self.work / name, directory)
        return directory

    def machine(self, index):
        return self.work if self.shared else self.top / f"machine-{index}" / "run"

    def home(self, index):
        return self.machine(index) / f"keeper-{index}"

    def replace_disk(self, index):
        shutil.rmtree(self.machine(index))
        self.furnish(self.machine(index))

    def mount_tmpfs(self, path, mb):
        path.mkdir(parents=True, exist_ok=True)
        shell("mount", "-t", "tmpfs", "-o", f"size={int(mb * 1e6)},mode=700", "none", path)

    def reboot(self):
        """Processes that start from now on see another boot id, in this mount namespace only."""
        (path := self.top / f"boot-{uuid.uuid4()}").write_text(f"{uuid.uuid4()}\n")
        shell("mount", "--bind", path, "/proc/sys/kernel/random/boot_id")

    def start(self, name, argv, env=None):
        with (self.top / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(
                [*map(str, argv)],
                stdout=log,
                stderr=log,
                env=os.environ | (env or {}),
                start_new_session=True,
            )
        return self.processes[name]

    def start_keepers(self, *indices, options=()):
        for index in indices or self.everyone:
            self.start(
                f"keeper-{index}", [*HEADRACE, "keeper", self.machine(index), "--index", index, *options]
            )

    def start_workers(self, *names, **training):
        env = {
            "HEADRACE_RUN": str(self.work),
            "HEADRACE_NODE": "node",
            "HEADRACE_RANK": "0",
            "HEADRACE_RANKS": "1",
        }
        commands = {
            "feeder": [*HEADRACE, "feeder", self.work],
            "stager": [*HEADRACE, "stager", self.work],
            "trainer": [
                *PROGRAMS,
                "train",
                self.notes,
                *(f"{key}={value}" for key, value in training.items()),
            ],
            "rank": [*PROGRAMS, "simulate", self.notes],
        }
        for name in names or commands:
            self.start(name, commands[name], env)

    def signal(self, name, number):
        os.killpg(self.processes[name].pid, number)

    def kill(self, *names):
        """With no names, everything. A number is that keeper, with its etcd."""
        names = [f"keeper-{name}" if isinstance(name, int) else name for name in names or self.processes]
        dying = [self.processes.pop(name) for name in names if name in self.processes]
        for process in dying:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
        for process in dying:
            process.wait()

    def status(self, directory=None):
        import headrace

        try:
            return headrace.status(directory or self.work)
        except headrace.HeadraceError as error:
            return {"failed": str(error)}

    def committed(self):
        """As a live leader gives it, or else -1."""
        status = self.status()
        return status["committed"] if status.get("live") and status.get("committed") is not None else -1

    def commit_after(self, version, patience_s=90):
        return until(
            lambda: (now := self.committed()) > version and now, f"a commit after {version}", patience_s
        )

    def judge_resume(self, latest, start_workers=True):
        """Whether a leader shows an older commit than `latest`, and one line. To stop with an error is right."""
        status = within(30, lambda: (now := self.status()) and (now.get("live") or now.get("error")) and now)
        if not status or status.get("error"):
            return False, f"{latest} was committed, and the run does not go on: {status and status['error']}"
        if start_workers:
            self.start_workers()
        within(30, lambda: self.committed() > latest)
        weights = {}
        for row in self.versions():
            weights.setdefault(row["version"], set()).add(row["weights"])
        twice = sum(len(each) > 1 for version, each in weights.items() if version <= latest)
        error = self.status().get("error")
        return status["committed"] < latest and not error, (
            f"{latest} was committed; the new leader began with {status['committed']}, and has the error {error}; "
            f"{twice} committed version numbers now name two sets of weights"
        )

    def versions(self):
        """What the trainers wrote down."""
        path = self.notes / "versions"
        return [json.loads(line) for line in (path.read_text() if path.exists() else "").split("\n")[:-1]]

    def log(self, name):
        return (self.top / f"{name}.log").read_text(errors="replace")


def main(check):
    confine(lambda top: check(Rig(top)))
