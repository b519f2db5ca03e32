"""A solver blows up, goes back to its restart state, and carries on soundly."""

import json
import re
import subprocess
import sys

import headrace
from tests.system.rig import ENV, HEADRACE, PATIENCE_S, until

SIM = """
import os, sys, time, numpy as np, headrace
r = np.random.default_rng(0)
def wait(flag):
    while not os.path.exists(f"{sys.argv[1]}/{flag}"): time.sleep(0.05)
with headrace.Producer() as out:
    out.declare("s", tile=(16, 16))
    def put(step, scale):
        x = (scale * r.standard_normal((64, 64))).astype("f4")
        out.put(step, kind="s", x=x, y=2 * x, scale=float(scale)); time.sleep(0.02)
    for step in range(150): put(step, 1)
    wait("blow-up")
    for step in range(150, 160): put(step, 3.0 ** (step - 149))   # a numerical instability
    for step in range(160, 170): put(step, np.nan)
    for step in range(140, 200): put(step, 1)                     # restarted with a smaller dt
    wait("go-on")
    for step in range(200, 400): put(step, 1)
"""
TRAIN = """
import json, sys, torch, headrace
norm, net = headrace.RunningNorm(1), torch.nn.Conv2d(1, 1, 1)
model = torch.nn.Sequential(norm, net); bad, scores, steps = [], [], set()
def loss_of(b): return (norm.inverse(model(b["x"][:, None])) - b["y"][:, None]).square().mean()
def evaluate(b):
    loss = loss_of(b); scores.append(float(loss)); return loss
t = headrace.Trainer(model, torch.optim.Adam(net.parameters(), 0.02), clip_norm=1.0, evaluate=evaluate)
for b in t.batches(32):
    loss = loss_of(b); loss.backward(); t.step(loss)
    bad.append(bool((b["scale"] != 1).any())); steps |= set(b.kinds["s"].step.tolist())
    if bad[-1]: open(sys.argv[1] + "/poisoned", "w").close()
got = {"bad": bad, "scores": scores[-20:], "variance": float(norm.variance), "steps": sorted(steps)}
json.dump(got, open(sys.argv[1] + "/out.json", "w"))
"""


def verb(*words):
    done = subprocess.run([*HEADRACE, *map(str, words)], capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.returncode == 0, done.stderr
    return done.stdout


def test_forgetting_and_retraining_leave_no_trace_of_a_blow_up(tmp_path):
    directory = tmp_path / "run"
    with headrace.LocalRun(
        directory,
        simulation=[sys.executable, "-c", SIM, str(tmp_path)],
        training=[sys.executable, "-c", TRAIN, str(tmp_path)],
        settings={"training": {"held_out_share": 0.2, "evaluate_every": 10, "checkpoint_every_s": 1}},
        env=ENV,
    ) as run:
        until(lambda: run.status()["committed"] > 50)
        (tmp_path / "blow-up").touch()
        until(lambda: (tmp_path / "poisoned").exists() and run.status()["samples"]["offered"] == 230 * 16)
        assert run.status()["rewinds"] == [{"member": 0, "steps": [140, 169]}]
        assert run.status()["forgotten_steps"] == [] and "forgotten" not in run.status()["samples"]["dropped"]
        assert f"headrace forget {directory} --steps 140-169" in re.sub(
            r"\s*\n\s*", " ", wide_status(directory)
        )
        said = verb("forget", directory, "--steps", "150-169")
        assert "That repeat is kept" in said
        verb(*re.search(r"headrace (retrain .* --from \d+)", said)[1].split())
        (tmp_path / "go-on").touch()
        run.wait(PATIENCE_S)
    got = json.loads((tmp_path / "out.json").read_text())
    assert max(got["steps"]) > 300 and not any(got["bad"])
    assert len(got["scores"]) == 20 and all(score < 1 for score in got["scores"])
    assert 0.9 < got["variance"] < 1.1
    assert len(set(got["steps"]) & set(range(150, 170))) > 10  # the repeat's
    assert headrace.status(directory)["forgotten_steps"] == [[150, 169]]
    assert headrace.Ledger.open(directory).audit() == []
    assert "not trained on them" in verb("forget", directory, "--steps", "150-169")


def wide_status(directory):
    from rich.console import Console

    from headrace.watch.terminal import render

    console = Console(width=1000)
    with console.capture() as shown:
        console.print(render(headrace.overview(directory), 1000))
    return shown.get()
