"""What the scripts in this folder share."""

import contextlib
import os
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

sys.path.insert(0, os.getcwd())
os.environ.setdefault("OMP_NUM_THREADS", "1")
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
HEADRACE = [sys.executable, "-m", "headrace"]


class CannotTell(Exception):
    pass


def main(judge, **programs):
    """With arguments, runs one of `programs`. Else calls `judge(scratch)` for (the bug shows, what was seen)."""
    if sys.argv[1:] and sys.argv[1] in programs:
        return programs[sys.argv[1]](*sys.argv[2:])
    try:
        with tempfile.TemporaryDirectory(prefix="known-") as scratch:
            shows, seen = judge(Path(scratch))
    except Exception as error:
        if not isinstance(error, CannotTell):
            traceback.print_exc()
        print(f"could not tell: {error!r}")
        sys.exit(2)
    print(("BUG: " if shows else "ok: ") + seen)
    sys.exit(int(shows))


def me(*arguments):
    """The command that runs one of the calling script's own programs."""
    return [sys.executable, str(Path(sys.argv[0]).resolve()), *map(str, arguments)]


def until(condition, what, seconds=60.0):
    give_up_at = time.monotonic() + seconds
    while not (value := condition()):
        if time.monotonic() > give_up_at:
            raise CannotTell(f"waited {seconds:g} s in vain for {what}")
        time.sleep(0.05)
    return value


def wait_for(path, seconds=120.0):
    until(Path(path).exists, path, seconds)


def lines(path):
    return Path(path).read_text().splitlines() if Path(path).exists() else []


def status(directory):
    import headrace

    with contextlib.suppress(headrace.HeadraceError, OSError):
        return headrace.status(directory)
    return {}


class Processes(contextlib.ExitStack):
    """Starts processes by hand, and kills those that are left at the end."""

    def start(self, argv, env=None, **options):
        options = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL} | options
        process = subprocess.Popen(list(map(str, argv)), env=os.environ | (env or {}), **options)
        self.callback(self._end, process)
        return process

    @staticmethod
    def _end(process):
        if process.poll() is None:
            process.send_signal(signal.SIGKILL)
        process.wait()


def train_plainly(batch=32, compute_s=0.0):
    """A trainer for samples `x` of any width."""
    import torch

    import headrace

    model = torch.nn.Linear(1, 1)
    trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 1e-3))
    for samples in trainer.batches(int(batch)):
        loss = model(torch.ones(len(samples), 1)).square().mean()
        loss.backward()
        time.sleep(float(compute_s))
        trainer.step(loss)


def uncovered(ledger, puts):
    """Those of the (rank, incarnation, step) that the ledger neither has nor reports in an open range."""
    known = {(lot.rank, lot.incarnation, lot.step) for lot in ledger.lots()}
    named = {(rank, incarnation) for rank, incarnation, _ in known}
    ranges = {(rank, incarnation): step for rank, incarnation, step in ledger.open_ranges()}

    def is_in_a_range(rank, incarnation, step):
        key = (rank, incarnation) if (rank, incarnation) in named | ranges.keys() else (rank, 0)
        return ranges.get(key, step + 1) <= step

    return [put for put in puts if put not in known and not is_in_a_range(*put)]
