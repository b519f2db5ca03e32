"""A replay on a running system: beside the live run that saved its files, held back, and under a debugger."""

import json
import os
import pty
import select
import shlex
import subprocess
import sys
import time

import numpy as np
import pytest

import headrace
from headrace.launch.rundir import create_run, free_keepers
from tests.docs.pages import Page, shell
from tests.system.rig import ENV, HEADRACE, PATIENCE_S, until

GUIDE = Page("docs/guides/rehearsing.md")
LIVE = """
import os, sys, h5py, numpy as np, headrace
with headrace.Producer() as out:
    rows = slice(8 * out.rank, 8 * out.rank + 8)
    out.declare("whole", domain=(16, 12), tile=(16, 12), coarsen=2, target_after=5, targets=2)
    units = {"unit": "K"}
    out.declare("tiles", tile=(4, 6), halo=(0, 1), periodic=(False, True), whole=True, attributes=units)
    for step in range(0, 40, 5):
        u, x = map(np.random.default_rng(step).standard_normal, [(16, 12), (6, 3)])
        out.put(step, kind="whole", origin=(rows.start, 0), u=u[rows], time=step / 8)
        out.put(step, kind="tiles", origin=(rows.start, 0), u=u[rows])
        if out.rank == 0:
            out.put(step, kind="rows", x=x)
            with h5py.File(f"{sys.argv[1]}/s{step}.h5", "w") as file:
                file["u"], file["probes/x"], file.attrs["time"] = u, x, step / 8
"""
KINDS = """
[kinds.whole]
take = ["u"]
scalars = ["time"]
domain = true
coarsen = 2
target_after = 5
targets = 2
[kinds.tiles]
take = ["u"]
tile = [4, 6]
halo = [0, 1]
periodic = [false, true]
attributes = {unit = "K"}
[kinds.rows]
take = ["probes/x"]
rename = {"probes/x" = "x"}
"""
# It writes down every fresh sample whole.
TRAIN = """
import json, os, sys, time, torch, headrace
while os.path.exists(sys.argv[1] + ".hold"): time.sleep(0.05)
model, seen = torch.nn.Linear(1, 1), []
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.01))
for batch in trainer.batches(int(sys.argv[2])):
    loss = model(torch.ones(1)).square().sum(); loss.backward(); trainer.step(loss)
    for kind, own in batch.kinds.items():
        for at, each in enumerate(own.ids if sys.argv[2] == "4" else ()):
            fields = {name: (str(v.dtype), v[at].tolist()) for name in own.names for v in [own[name]]}
            place = None if kind == "rows" else own.position[at].tolist()
            seen.append(json.dumps([kind, each.step, place, fields, own.attributes], sort_keys=True))
json.dump(sorted(seen), open(sys.argv[1], "w"))
"""
NO_REPLAYS = {"training": {"replay_share": 0.0}}


def samples_from(here, name, simulation, **options):
    training = [sys.executable, "-c", TRAIN, str(here / f"{name}.json"), "4"]
    with headrace.LocalRun(
        here / name, simulation=simulation, training=training, settings=NO_REPLAYS, env=ENV, **options
    ) as run:
        run.wait(PATIENCE_S)
        assert not run.failures(), run.log_tail(next(iter(run.failures())))
    return json.loads((here / f"{name}.json").read_text())


def test_a_replay_gives_the_samples_that_the_live_ranks_gave(tmp_path):
    live = samples_from(tmp_path, "live", [sys.executable, "-c", LIVE, str(tmp_path)], ranks=2)
    assert len(set(live)) == 6 + 8 * 8 + 8 * 6
    (tmp_path / "kinds.toml").write_text(KINDS)
    replay = [
        *HEADRACE,
        "replay",
        f"{tmp_path}/s%T.h5",
        "--declare",
        tmp_path / "kinds.toml",
        "--epochs",
        "2",
    ]
    assert samples_from(tmp_path, "replayed", replay) == sorted(2 * live)


WRITER = """
import sys, numpy as np, openpmd_api as io
series = io.Series(sys.argv[1], io.Access.create_linear)
for step in range(0, 30, 10):
    iteration, random = series.snapshots()[step], np.random.default_rng(step)
    iteration.time, iteration.dt = step / 4, 0.25
    mesh = iteration.meshes["E"]
    mesh.grid_spacing, mesh.grid_global_offset, mesh.axis_labels = [0.5, 0.25], [0.0, 1.0], ["x", "y"]
    mesh["x"].position, mesh["y"].position = [0.0, 0.5], [0.5, 0.0]
    def store(component, values):
        component.reset_dataset(io.Dataset(values.dtype, values.shape)); component.store_chunk(values)
        component.unit_SI = 2.0
    store(iteration.meshes["E"]["x"], random.random((9, 4)))
    store(iteration.meshes["E"]["y"], random.random((8, 4)))
    electrons = iteration.particles["e"]
    store(electrons["position"]["x"], random.random(4).astype("f4"))
    electrons["positionOffset"]["x"].reset_dataset(io.Dataset(np.dtype("f8"), [4])).make_constant(3.0)
    iteration.close()
series.close()
"""
OPENPMD_KINDS = """
[kinds.field]
take = ["E"]
scalars = ["time"]
target_after = 10
[kinds.electrons]
species = "e"
"""


def test_saved_openpmd_gives_the_samples_that_a_bridge_gave(tmp_path):
    (kinds := tmp_path / "kinds.toml").write_text(
        "may_block_writer = true" + OPENPMD_KINDS + '[sst]\nNetworkInterface = "lo"\n'
    )
    writer = [sys.executable, "-c", WRITER.replace("create_linear", "create_linear, sys.argv[2]")]
    options = json.dumps(
        {
            "adios2": {
                "engine": {"parameters": {"NetworkInterface": "lo", "QueueLimit": "0", "MarshalMethod": "BP"}}
            }
        }
    )
    stream = f"{tmp_path}/live.sst"
    live = samples_from(
        tmp_path,
        "live",
        [*HEADRACE, "bridge", stream, kinds, "--writer", shlex.join([*writer, stream, options])],
    )
    assert len(set(live)) == 2 + 3 * 4
    subprocess.run([*writer, f"{tmp_path}/saved_%T.h5", "{}"], check=True)
    replay = [*HEADRACE, "replay", f"{tmp_path}/saved_%T.h5", "--declare", kinds]
    assert samples_from(tmp_path, "replayed", replay, ranks=2) == live


def replay_without_loss(here, u, kind, unseen_mb, epochs=1, ranks=1):
    """The trainer begins only once a buffer is filling. Returns what was used, and what was dropped."""
    np.save(here / "u.npy", u)
    (kinds := here / "kinds.toml").write_text(f"[kinds.u]\n{kind}")
    replay = [*HEADRACE, "replay", here / "u.npy", "--step-axis", "0", "--declare", kinds]
    (hold := here / "out.hold").touch()
    with headrace.LocalRun(
        here / "run",
        simulation=[*replay, "--epochs", str(epochs), "--lose-nothing"],
        ranks=ranks,
        feeders=ranks,
        training=[sys.executable, "-c", TRAIN, str(here / "out"), "32"],
        settings={"staging": {"stock": "memory", "unseen_mb": unseen_mb}},
        env=ENV,
    ) as run:
        until(lambda: any(each["fill"] > 0.3 for group in run.status().get("groups", ()) for each in group))
        hold.unlink()
        run.wait(PATIENCE_S)
        assert not run.failures(), run.log_tail("rank-0")
    totals = headrace.Ledger.open(here / "run").totals()
    return totals["used"], totals["dropped"]


@pytest.mark.parametrize("ranks", [1, 2])
def test_files_far_larger_than_the_buffers_lose_nothing(tmp_path, ranks):
    kind = "domain = true\ntile = [16, 16]\ntarget_after = 2"
    fates = replay_without_loss(tmp_path, np.zeros((60, 64, 64)), kind, 2, epochs=2, ranks=ranks)
    assert fates == (2 * 58 * 16, {"no_target": 2 * 2 * 16})


def test_steps_that_nearly_fill_a_buffer_lose_nothing(tmp_path):
    u = np.ones((4, 512, 1024), "f4")
    assert replay_without_loss(tmp_path, u, "tile = [128, 128]", 5) == (4 * 32, {})


def test_a_step_that_is_saved_again_begins_another_attempt(tmp_path):
    """The second attempt's values have a half."""
    values = np.array([0, 1, 2, 2.5, 3.5, 4.5])
    np.savez(tmp_path / "a.npz", u=values[:, None, None] + np.zeros((2, 2)), n=values // 1)
    (kinds := tmp_path / "kinds.toml").write_text(
        'step = "n"\n[kinds.tiles]\ntile = [2, 2]\ntarget_after = 1\n'
        "[kinds.whole]\ndomain = true\ntarget_after = 1"
    )
    replay = [*HEADRACE, "replay", tmp_path / "a.npz", "--step-axis", "0", "--declare", kinds]
    pairs = [
        (kind, *(fields[name][1][0][0] for name in ("u", "target/u")))
        for kind, _, _, fields, _ in map(json.loads, samples_from(tmp_path, "run", replay))
    ]
    assert pairs == [(kind, value, value + 1) for kind in ("tiles", "whole") for value in (0, 1, 2.5, 3.5)]


def test_the_guide(tmp_path):
    GUIDE.save_files(tmp_path)
    said = shell(GUIDE.blocks("sh")[0], tmp_path)
    assert "20 step(s), from 0 to 190.\nstate: u float32[32, 32], time float64" in said
    assert headrace.Ledger.open(tmp_path / "rehearsal").totals()["used"] == 3 * 19 * 4


class Terminal:
    """A command in a terminal of its own."""

    def __init__(self, argv, directory):
        self._keys, theirs = pty.openpty()
        command = ["setsid", "--ctty", "--wait", *map(str, argv)]
        streams = dict.fromkeys(("stdin", "stdout", "stderr"), theirs)
        self.process, self.shown = (
            subprocess.Popen(command, cwd=directory, env=os.environ | ENV, **streams),
            "",
        )
        self._theirs = theirs

    def see(self, words):
        def has_shown():
            is_running = self.process.poll() is None  # first, or its last words might come after the reading
            while select.select([self._keys], [], [], 0)[0]:
                self.shown += os.read(self._keys, 65536).decode(errors="replace")
            assert words in self.shown or is_running, self.shown
            return words in self.shown

        until(has_shown, f"for {words!r}")
        self.shown = self.shown.partition(words)[2]

    def type(self, keys):
        os.write(self._keys, keys.encode())

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.terminate()
        self.process.wait()
        os.close(self._keys)
        os.close(self._theirs)


def debugging(here, settings, pace=("--epochs", "3")):
    GUIDE.save_files(here)
    subprocess.run([sys.executable, "save.py"], cwd=here, check=True)
    script = (here / "train.py").read_text()
    stop = "    if trainer.version == 3 and not globals().get('once'):\n        once = True; breakpoint()\n"
    (here / "train.py").write_text(script.replace("    trainer.step", stop + "    trainer.step"))
    (here / "run").mkdir(mode=0o700)
    with free_keepers(1) as keepers:
        create_run(here / "run", settings | {"run": {"keepers": list(keepers), **settings.get("run", {})}})
    replay = shlex.join([*HEADRACE, "replay", "state_%T.h5", "--declare", "kinds.toml", *pace])
    training = shlex.join([sys.executable, "train.py"])
    return Terminal(
        [*HEADRACE, "run", "run", "--debug", "--simulation", replay, "--training", training], here
    )


def stand_at_a_breakpoint(here, settings, seconds):
    with debugging(here, settings) as terminal:
        terminal.see("(Pdb)")
        until(lambda: headrace.status(here / "run")["phase"] == "draining")
        time.sleep(seconds)  # the pause is what is tested
        terminal.type("\x1a")  # Ctrl-Z
        terminal.type("p len(batch) * 1001\n")
        terminal.see("16016")
        terminal.type("c\n")
        terminal.see("Finished")
        assert terminal.process.wait(PATIENCE_S) == 0
    ledger = headrace.Ledger.open(here / "run")
    assert (ledger.totals()["used"], ledger.totals()["dropped"]) == (3 * 19 * 4, {"no_target": 3 * 4})
    assert ledger.audit() == [] and not any(each.restores for each in ledger.versions())


def test_a_breakpoint_outlasts_every_limit_and_loses_nothing(tmp_path):
    limits = {"wait_for_trainer_s": 1, "hung_after_s": 1, "wait_for_node_s": 1, "checkpoint_every_s": 1}
    stand_at_a_breakpoint(tmp_path, {"training": limits}, 8)


def test_quitting_the_debugger_ends_the_run(tmp_path):
    with debugging(tmp_path, {}) as terminal:
        terminal.see("(Pdb)")
        terminal.type("q\ny\n")
        terminal.see("trainer-0 exited with 1")
        assert terminal.process.wait(PATIENCE_S) == 1
    assert headrace.Ledger.open(tmp_path / "run").closed


def test_a_retrains_trainer_has_the_terminal_and_one_that_fails_gives_it_back(tmp_path):
    def retrain(script):
        (tmp_path / "new.py").write_text(script)
        argv = [*HEADRACE, "retrain", "run", "--training", shlex.join([sys.executable, "new.py"])]
        return subprocess.Popen(argv, cwd=tmp_path, env=os.environ | ENV)

    with debugging(tmp_path, {}, ("--epochs", "99999", "--steps-per-s", "20")) as terminal:
        terminal.see("(Pdb)")
        failing = retrain("import sys; sys.exit(int(input('With which code? ')))")
        terminal.see("With which code? ")
        terminal.type("7\n")
        assert failing.wait(PATIENCE_S)
        terminal.type("p len(batch) * 1001\n")
        terminal.see("16016")
        terminal.type("c\n")

        script = (tmp_path / "train.py").read_text().replace("trainer.version == 3", "True")
        landing = retrain(script.replace("batches(16)", "batches(4, exact=True)"))
        terminal.see("(Pdb)")
        assert landing.wait(PATIENCE_S) == 0
        terminal.type("p len(batch) * 1001\n")
        terminal.see("4004")
        assert headrace.status(tmp_path / "run")["phase"] == "running"
        terminal.type("q\ny\n")
        terminal.see("trainer-0 exited with 1")
        assert terminal.process.wait(PATIENCE_S) == 1
