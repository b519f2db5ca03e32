"""In the evaluation guide's own example, the bytes of most held-out samples are in a gradient.

Promised (docs/guarantees.md, and the first line of guides/evaluation.md): "A held-out sample is never in a gradient."
Neither page of guarantees has an exception. The guide's last section and the reference admit that "a held-out step is still
the target of the step before it", and not that the held-out pair's own target is the input of the step after it.

What happens: the tutorial's simulation declares `target_after=1`, and the guide sets `held_out_share = 0.1`. The held-out
sample of step s is the pair (s, s + 1). The pair (s - 1, s) is trained on, and so is (s + 1, s + 2). So both fields that
`evaluate` is given have been in gradients, bit for bit: its input as a target, and its target as an input. With `targets=1`,
which means the same pairs, they are kept apart. (The mesh is smaller here, and the steps slower, so that nothing is shed.)

Cause: feeder/windows.py keeps steps apart only for a kind that names `targets`. A plain pair is held out by its first step alone.

With `control`, the kind is declared with `targets=1`, and `held_out_steps` is 10.
"""

import sys
from pathlib import Path

import headrace

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "samples"))
from _common import ENV, main, python

CONTROL = sys.argv[1:] == ["control"]
SIMULATION = f"""
import time
import numpy as np
import headrace

DIFFUSION, WIND = 0.15, 0.1


def advance(dye):
    left, right, up, down = (np.roll(dye, shift, axis) for axis in (1, 0) for shift in (1, -1))
    return dye + DIFFUSION * (left + right + up + down - 4 * dye) - WIND * (right - left) / 2


with headrace.Producer() as out:
    out.declare("state", tile=(16, 16), halo=1, periodic=True, target_after=1{", targets=1" * CONTROL})
    random, dye = np.random.default_rng(out.rank), np.zeros((64, 64))
    for step in range(150):
        dye = advance(dye) + random.standard_normal(dye.shape)
        out.put(step, kind="state", dye=dye)
        time.sleep(0.1)
"""
TRAINING = """
import sys, zlib
import torch
import headrace

model = torch.nn.Conv2d(1, 1, 3, bias=False, dtype=torch.float64)
notes = open(sys.argv[1], "a")


def loss_of(batch):
    now, later = batch["dye"][:, None], batch["target/dye"].reshape(-1, 1, 18, 18)
    for pair in zip(now.numpy(), later.numpy()):
        print("trained" if torch.is_grad_enabled() else "scored", *(zlib.crc32(t) << 32 | zlib.adler32(t) for t in pair), file=notes)
    return torch.nn.functional.mse_loss(model(now), later[..., 1:-1, 1:-1])


trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), lr=0.02), evaluate=loss_of)
for batch in trainer.batches(32):
    loss = loss_of(batch)
    loss.backward()
    trainer.step(loss)
notes.close()
"""


def check(tmp):
    training = {"held_out_share": 0.1, "evaluate_every": 20} | ({"held_out_steps": 10} if CONTROL else {})
    programs = {
        "simulation": python(tmp, "simulate.py", SIMULATION),
        "training": python(tmp, "train.py", TRAINING, tmp / "seen"),
    }
    with headrace.LocalRun(tmp / "run", ranks=2, settings={"training": training}, env=ENV, **programs) as run:
        run.wait(100)
    rows = [line.split() for line in (tmp / "seen").read_text().splitlines()]
    trained = {tile for use, *pair in rows if use == "trained" for tile in pair}
    held = {tuple(pair) for use, *pair in rows if use == "scored"}
    if not trained or not held:
        return 2, f"could not tell: {len(trained)} tiles were trained on, and {len(held)} samples were scored"
    inputs, targets = (sum(pair[side] in trained for pair in held) for side in (0, 1))
    line = f"of {len(held)} held-out samples that were scored, {inputs} had their input in a gradient, and {targets} their target"
    return (1, f"BUG: {line}") if inputs or targets else (0, f"Right: {line}")


main(check)
