"""A trainer whose load of a snapshot outlasts the log of updates reloads for ever, and never contributes.

Promised: every healthy trainer contributes (G9).
Happens: a second trainer joins one that makes many versions a second. Its `load_state_dict` takes 3 s, and its
steps are as fast as the other's. It loads, applies the updates that were kept for it, finds a gap, and loads again.
Cause: stagers keep `update_log_mb` of updates, or 16, for a trainer that is loading, and the leader does not
slow down for one that has fallen out of that window again and again (protocol/catch_up.py, pacing.py).
With `control`, its load takes no extra time.
"""

import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

import headrace

TRAINER = """
import sys, time, torch, headrace
folder, node, load_s = sys.argv[1:]
def note(what):
    with open(f"{folder}/{node}.notes", "a") as file:
        print(what, file=file)
torch.set_num_threads(1)
model = torch.nn.Linear(256, 256)
trainer = headrace.Trainer(
    model, torch.optim.SGD(model.parameters(), 1e-4), run=f"{folder}/run", node=node,
    on_version=lambda version, how: note(how),
)
model.register_load_state_dict_post_hook(lambda *_: time.sleep(float(load_s)))
for batch in trainer.batches(4):
    time.sleep(0.02)
    (loss := model(batch["x"]).square().mean()).backward()
    note(trainer.step(loss).status)
"""
LOADS, ENOUGH = 8, 10


def main(folder):
    def count(node, what):
        path = Path(folder, f"{node}.notes")
        return path.read_text().split().count(what) if path.exists() else 0

    def start(node, load_s):
        trainers.append(subprocess.Popen([sys.executable, "-c", TRAINER, folder, node, str(load_s)]))

    settings, trainers = {"simulation": {"ranks": 1}, "training": {"update_log_mb": 1}}, []
    with headrace.LocalRun(f"{folder}/run", stagers=2, settings=settings):
        with headrace.Producer(f"{folder}/run", rank=0, node="feeder-0") as out:
            try:
                start("stager-0", 0)
                step, give_up_at = 0, time.monotonic() + 80
                while time.monotonic() < give_up_at:
                    out.put(step := step + 1, x=np.ones((32, 256), np.float32))
                    time.sleep(0.02)
                    if len(trainers) == 1 and count("stager-0", "applied") > 5:
                        start("stager-1", 0 if "control" in sys.argv else 3)
                    loads, applied = count("stager-1", "load"), count("stager-1", "applied")
                    if loads >= LOADS or applied >= ENOUGH:
                        break
            finally:
                for trainer in trainers:
                    trainer.kill()
                    trainer.wait()
    print(f"the second trainer loaded {loads} snapshots, and had {applied} gradients applied")
    return 0 if applied >= ENOUGH else 1 if loads >= LOADS else 2


with tempfile.TemporaryDirectory() as temporary:
    sys.exit(main(temporary))
