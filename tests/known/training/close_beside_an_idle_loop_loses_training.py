"""`close` from another thread fails and loses training, if the loop's thread is idle but was left holding a batch.

Promised (docs/reference/training.md): any thread may call `close`, which waits for its version to be committed.

What happens: a loop runs in a thread pool, and returns with a batch that it has not stepped. The other trainer makes two
more versions and dies. The main thread then closes the last replica, which never catches up. `close` raises after
`training.leave_timeout_s`, and all since the last commit is lost. With `control`, the loop holds no batch.

Cause: trainer/trainer.py, `Trainer._await_commit` keeps its hands off the model for as long as the loop's thread lives and
holds a batch, since it cannot tell an idle thread from one that is in a backward pass.
"""

import subprocess
import sys

from _rig import bug, fine, rig, unsure

import headrace

TRAINING = """
from concurrent.futures import ThreadPoolExecutor

def join():
    model = torch.nn.Linear(4, 1)
    return model, headrace.Trainer(model, torch.optim.SGD(model.parameters(), 1e-4), run="run", node="stager-0")

def train(model, trainer, steps):
    for batch in trainer.batches(4):
        (loss := model(batch["x"]).square().mean()).backward()
        if not (steps := steps - trainer.step(loss).applied):
            break

(model, trainer), (other_model, other) = join(), join()
other.skip(next(other.batches(4)))
with ThreadPoolExecutor(1) as pool:
    pool.submit(train, model, trainer, 2).result()
    if "control" not in sys.argv:
        pool.submit(next, batches := trainer.batches(4)).result()
    train(other_model, other, 2)
    other._disconnect()  # as if it had died
    other._seat.release()
    other._has_left = True
    try:
        trainer.close()
        note(error=None, reached=other.version)
    except headrace.HeadraceError as error:
        note(error=str(error), reached=other.version)
"""
SETTINGS = {"training": {"checkpoint_every_s": 1e6, "leave_timeout_s": 20.0}}

with rig(TRAINING) as r:
    simulation = [sys.executable, str(r.directory / "simulate.py"), "1000", "32", "0.05"]
    with headrace.LocalRun(r.run_dir, simulation=simulation, settings=SETTINGS) as run:
        subprocess.run([sys.executable, "train.py", *sys.argv[1:]], cwd=r.directory, timeout=55, check=True)
        (note,), committed = r.notes(), run.status()["committed"]
if committed >= 2 and not note["error"]:
    fine(f"version {committed} was committed")
if committed < 2 and note["error"]:
    bug(f"the run had reached {note['reached']}, and {committed} is committed: {note['error']}")
unsure(f"{committed} is committed: {note}")
