"""`close` returns with a version in the model that is not committed, and that a crash then undoes.

Promised (C12; reference/training.md): `close` waits until the trainer's version is committed.
Happens: one of two trainers closes, and goes on applying the other's updates while it waits. It returns at a version
beyond the commit. The other is then killed, and the ledger has the version that the first left with as undone.
Cause: protocol/replica/replica.py, `may_leave`, goes by `leaves_at`, which `_reach` moves only for the trainer's own gradient.
`control`: the other trainer is between steps while the first closes.
"""

import json
import os
import random
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

os.environ |= {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
HEADRACE, ME = [sys.executable, "-m", "headrace"], [sys.executable, os.path.abspath(__file__)]


def until(condition, what, seconds=120):
    give_up_at = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > give_up_at:
            raise TimeoutError(what)
        time.sleep(0.1)


def simulate(run):
    import numpy as np

    import headrace

    with headrace.Producer(run, rank=0, node="s") as producer:
        for step in range(2000):
            producer.put(step, x=np.ones(8))
            time.sleep(0.1)
            if Path(run, "..", "end").exists():
                break


def train(run, name, *control):
    import torch

    import headrace

    model, scratch = torch.nn.Linear(1, 1), Path(run).parent
    trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), lr=1e-3), run=run, node="t")
    for _ in trainer.batches(8):
        loss = model(torch.ones(1)).sum()
        loss.backward()
        trainer.step(loss)
        (scratch / name).touch()
        if name == "stays" and control and (scratch / "go").exists():
            (scratch / "idle").touch()
            time.sleep(600)
        if name == "leaves" and (scratch / ("idle" if control else "go")).exists():
            break
    called_at = trainer.version
    trainer.close()
    (scratch / "draft").write_text(json.dumps([called_at, trainer.version, trainer.committed]))
    (scratch / "draft").rename(scratch / "left")


def judge(scratch, start):
    import headrace

    run, port = scratch / "run", random.randrange(20000, 30000)
    keepers = ",".join(f"127.0.0.1:{port + 3 * index}" for index in range(3))
    subprocess.run([*HEADRACE, "init", run, "--keepers", keepers], check=True, capture_output=True)
    (run / "run.toml").write_text(f"[run]\nkeepers = {keepers.split(',')}\n[simulation]\nranks = 1\n")
    for index in range(3):
        start(*HEADRACE, "keeper", run, "--index", index)
    start(*HEADRACE, "stager", run, "--node", "t", "--host", "127.0.0.1")
    start(*HEADRACE, "feeder", run, "--node", "s", "--host", "127.0.0.1")
    start(*ME, "simulate", run)
    _, stays = (start(*ME, "train", run, name, *sys.argv[1:]) for name in ("leaves", "stays"))
    until(lambda: (scratch / "leaves").exists() and (scratch / "stays").exists(), "training")
    time.sleep(2)
    (scratch / "go").touch()
    until((scratch / "left").exists, "the close")
    stays.kill()
    called_at, version, committed = json.loads((scratch / "left").read_text())
    (scratch / "end").touch()
    subprocess.run([*HEADRACE, "stop", run, "--patience-s", "5"], check=True, capture_output=True, timeout=90)
    survives = headrace.Ledger.open(run).versions()[version].survives
    return not survives, (
        f"close was called at version {called_at}, and returned at {version} with {committed} committed; "
        f"version {version} {'survives' if survives else 'is undone'}"
    )


def main():
    if sys.argv[1:2] in (["simulate"], ["train"]):
        return globals()[sys.argv[1]](*sys.argv[2:])
    started = []

    def start(*argv):
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        started.append(subprocess.Popen(list(map(str, argv)), **quiet))
        return started[-1]

    with tempfile.TemporaryDirectory(prefix="known-", ignore_cleanup_errors=True) as scratch:
        try:
            shows, seen = judge(Path(scratch), start)
        except Exception as error:
            traceback.print_exc()
            print(f"could not tell: {error!r}")
            return 2
        finally:
            for process in started:
                process.kill()
                process.wait()
    print(("BUG: " if shows else "ok: ") + seen)
    return int(shows)


if __name__ == "__main__":
    sys.exit(main())
