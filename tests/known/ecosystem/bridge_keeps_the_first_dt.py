"""Through the bridge, every sample has the first iteration's `dt`, though the simulation's time step has changed.

Promised (docs/guides/adios2-and-openpmd.md): `samples.attributes["/"]` has the stream's own attributes, "such as `dt`", and
"If a unit or the grid changes later, the bridge stops with an error".

What happens: an openPMD writer with an adaptive time step halves `dt` at each iteration. The trainer reads 1.0 for all, and the
run exits with 0. The control keeps `dt` steady.

Cause: `_steady_attributes` (bridge/intake.py) keeps the first step's attributes, and `GIVES_MEANING` does not match `dt`.
"""

import shlex
import sys

from _train import CONTROL, main

WRITER = """
import sys, time, numpy as np, openpmd_api as io
options = '{"adios2": {"engine": {"parameters": {"RendezvousReaderCount": "1", "NetworkInterface": "lo"}}}}'
series = io.Series("sim.sst", io.Access.create_linear, options)
for step in range(6):
    iteration, values = series.snapshots()[step], np.ones((4, 4))
    iteration.dt, rho = float(sys.argv[1]) ** step, iteration.meshes["rho"]
    rho.reset_dataset(io.Dataset(values.dtype, values.shape))
    rho[:, :] = values
    iteration.close()
    time.sleep(0.1)
series.close()
"""
TRAINING = """
model = torch.nn.Linear(1, 1)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.01))
for batch in trainer.batches(1):
    samples = batch.kinds["fields"]
    note(step=int(samples.step[0]), dt=dict(samples.attributes["/"]).get("dt"))
    loss = model(torch.ones(1)).sum()
    loss.backward()
    trainer.step(loss)
"""


def judge(rig):
    ratio = 1.0 if CONTROL else 0.5
    (rig.directory / "sim.py").write_text(WRITER)
    (rig.directory / "bridge.toml").write_text(
        '[kinds.fields]\ntake = ["rho"]\n[sst]\nNetworkInterface = "lo"\n'
    )
    writer, training = (
        shlex.join([sys.executable, "sim.py", str(ratio)]),
        shlex.join([sys.executable, "train.py"]),
    )
    bridge = shlex.join(
        [sys.executable, "-m", "headrace", "bridge", "sim.sst", "bridge.toml", "--writer", writer]
    )
    code, output = rig.python("-m", "headrace", "run", "run", "--training", training, "--simulation", bridge)
    if code and " dt " in output and not CONTROL:
        return False, "the bridge stopped, and named dt"
    assert code == 0, output
    seen = {each["step"]: each["dt"] for each in rig.notes()}
    assert len(seen) == 6, seen
    wrong = [step for step, dt in seen.items() if dt not in (None, ratio**step)]
    return bool(
        wrong
    ), f"{len(wrong)} of 6 steps have a wrong dt; the last has {seen[5]}, and was written with {ratio**5}"


main(TRAINING, judge)
