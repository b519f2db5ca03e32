"""A job as real processes, through the public interfaces alone. It is also the simulation and the trainer."""

import json
import os
import resource
import shlex
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import numpy as np
import psutil

import headrace

ROWS = 12  # as in model.py


def simulate(notes):
    with headrace.Producer() as out:
        while not (notes / "finish").exists():
            for step in sorted(int(path.stem) for path in notes.glob("*.step")):
                out.put(step, name=np.stack([np.full(ROWS, step), np.arange(ROWS)], 1))
                (notes / f"{step}.step").unlink()
            time.sleep(0.05)


def train(notes):
    import torch

    torch.manual_seed(0)
    model = torch.nn.Linear(2, 1)
    trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 1e-6))
    with (notes / f"{os.getpid()}.batches").open("a", buffering=1) as file:
        for batch in trainer.batches(8):
            (loss := model(batch["name"].float()).mean()).backward()
            note = [trainer.version + 1, batch["name"].tolist(), batch.fresh.tolist()]
            time.sleep(0.05)
            if trainer.step(loss).applied:
                file.write(json.dumps(note) + "\n")


class Job:
    def __init__(self, directory, nodes, _):
        self.directory, self.nodes, self.notes = (
            directory,
            nodes,
            Path(tempfile.mkdtemp(dir=directory.parent)),
        )
        simulation, training = (
            shlex.join([sys.executable, __file__, each, str(self.notes)]) for each in ROLES
        )
        options = [
            "--simulation",
            simulation,
            "--training",
            training,
            f"--trainers={nodes}",
            f"--stagers={nodes}",
        ]
        with (self.notes / "log").open("w") as log:
            argv = [sys.executable, "-m", "headrace", "run", directory, *options]
            self.launcher = psutil.Popen(argv, stdout=log, stderr=log)

    def __enter__(self):
        return self

    def __exit__(self, error, *_):
        self.kill()
        if error is None:
            ledger = headrace.Ledger.open(self.directory)
            assert not [str(each) for each in ledger.audit() if each.promise != "P1"]
            self.forks = {each.version: each.follows for each in ledger.history.decisions}
            self.version = max(self.forks)
            for kept in self.status()["checkpoints"]:
                assert len(list(self.directory.glob(f"keeper-*/checkpoint/{kept['version']:010d}-*"))) >= 1

    @property
    def batches(self):
        lines = (line for path in self.notes.glob("*.batches") for line in path.read_text().split("\n")[:-1])
        rows = map(json.loads, lines)
        return [(version, list(zip(map(tuple, names), fresh, strict=True))) for version, names, fresh in rows]

    def status(self):
        return headrace.status(self.directory)

    def until(self, condition):
        give_up_at = time.monotonic() + 240
        while not condition():
            assert self.launcher.poll() is None and time.monotonic() < give_up_at, (
                self.notes / "log"
            ).read_text()
            time.sleep(0.1)

    def processes(self, word):
        for each in self.launcher.children(recursive=True):
            with suppress(psutil.Error):
                if word in each.cmdline():
                    yield each

    def await_trainers(self):
        def in_their_loops():
            return [(self.notes / f"{each.pid}.batches").exists() for each in self.processes("train")]

        self.until(lambda: in_their_loops() == [True] * self.nodes)

    def train(self, steps):
        def versions():
            return {
                each: at for at, batch in self.batches for each, fresh in batch if fresh and each[0] in steps
            }

        self.await_trainers()
        for step in steps:
            (self.notes / f"{step}.step").touch()
            self.until(lambda: not any(self.notes.glob("*.step")))
        self.until(lambda: len(versions()) == ROWS * len(steps))
        self.until(lambda: self.status()["committed"] >= max(versions().values()))

    def crash(self):
        self.await_trainers()
        end(list(self.processes("train")))
        self.await_trainers()

    def retrain(self, which):
        """Of the checkpoints, only the first few and the abandoned one are sure to stay long enough."""
        kept = [each["version"] for each in self.status()["checkpoints"]]
        source = "scratch" if which is None or len(kept) > 12 else kept[int(which * len(kept))]
        self.command("retrain", "--from", source)

    def command(self, verb, *options):
        argv = [sys.executable, "-m", "headrace", verb, self.directory, *map(str, options)]
        done = subprocess.run(argv, capture_output=True, text=True, timeout=240)
        assert done.returncode == 0, done.stderr

    def drain(self):
        self.await_trainers()
        (self.notes / "finish").touch()
        code, said = self.launcher.wait(240), (self.notes / "log").read_text()
        assert code == 0 or "Nothing was trained on" in said, said  # as from scratch, in a job with no replay

    def stop(self):
        self.command("stop", "--patience-s", 0)
        (self.notes / "finish").touch()
        self.launcher.wait(240)

    def fill(self):
        for stager in self.processes("stager"):
            stager.rlimit(resource.RLIMIT_FSIZE, (1000, 1000))
        self.stop()

    def kill(self):
        if self.launcher.poll() is None:
            end([self.launcher, *self.launcher.children(recursive=True)])

    @staticmethod
    def saved(directory):
        try:
            return {tuple(item["name"].tolist()) for item in headrace.SavedSamples(directory)}
        except headrace.HeadraceError as error:
            assert "no saved samples" in str(error)
            return set()


def end(processes):
    for number in signal.SIGSTOP, signal.SIGKILL:
        for each in processes:
            with suppress(psutil.NoSuchProcess):
                each.send_signal(number)
    psutil.wait_procs(processes, 5)


ROLES = {"simulate": simulate, "train": train}

if __name__ == "__main__":
    ROLES[sys.argv[1]](Path(sys.argv[2]))
