"""Builds the compiled clients, and runs a simulation under a trainer that writes down each sample it gets."""

import os
import pickle
import shlex
import subprocess
import sys
import tempfile
import traceback
from importlib.util import find_spec
from pathlib import Path

import headrace

ENV = {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
PLUGIN = {"PluginName": "headrace", "PluginLibrary": "headrace_adios2"}

TRAINER = """
import os, pickle, sys
import numpy as np, torch, headrace

notes = open(f"{sys.argv[1]}/samples-{os.getpid()}.pickle", "wb")


def note(batch, use):
    for kind, s in batch.kinds.items():
        for i in np.flatnonzero(s.fresh | (use == "held_out")).tolist():
            fields = {name: np.array(np.asarray(s[name][i])) for name in s.names}
            where = dict(rank=s.rank[i], member=s.member[i], step=s.step[i], index=s.index[i])
            where = {name: int(value) for name, value in where.items()}
            more = dict(position=tuple(s.position[i].tolist()), attributes=s.attributes, use=use)
            pickle.dump(dict(kind=kind, fields=fields, incarnation=int(s.incarnation[i]), **where, **more), notes)
    notes.flush()
    return model(torch.ones(1, 1)).square().mean()


model = torch.nn.Linear(1, 1)
optimizer = torch.optim.SGD(model.parameters(), 0.01)
trainer = headrace.Trainer(model, optimizer, evaluate=lambda batch: note(batch, "held_out"))
for batch in trainer.batches(64):
    loss = note(batch, "trained")
    loss.backward()
    trainer.step(loss)
"""


def shell(*command, **options):
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=300, **options)
    if done.returncode:
        raise RuntimeError(f"{command[0]} failed: {(done.stdout + done.stderr)[-1500:]}")
    return done.stdout


def adios2_root():
    return Path(find_spec("adios2").origin).parent


def build(tmp, plugin=False, fortran=False):
    """Returns the build folder, which has c/libheadrace.so and, if asked for, adios2/libheadrace_adios2.so."""
    if os.environ.get("CLIENTS_BUILD"):  # one that is there already
        return Path(os.environ["CLIENTS_BUILD"])
    options = [f"-DHEADRACE_FORTRAN={'ON' if fortran else 'OFF'}"]
    if plugin:
        options += ["-DHEADRACE_ADIOS2=ON", f"-DADIOS2_ROOT={adios2_root()}"]
    shell("cmake", "-S", "clients", "-B", tmp / "build", *options)
    shell("cmake", "--build", tmp / "build", "-j", "3")
    return tmp / "build"


def compile_c(tmp, built, source):
    (tmp / "program.c").write_text(source)
    linking = [f"-L{built / 'c'}", f"-Wl,-rpath,{built / 'c'}", "-lheadrace", "-lm"]
    shell("cc", "-Iclients/c/include", tmp / "program.c", "-o", tmp / "program", *linking)
    return tmp / "program"


def compile_adios2(tmp, source):
    """A program that links only ADIOS2."""
    (tmp / "writer.cpp").write_text(source)
    root = adios2_root()
    linking = [f"-L{root}", f"-Wl,-rpath,{root}", "-Wl,--allow-shlib-undefined", "-ladios2_cxx"]
    shell("c++", "-std=c++17", f"-I{root / 'include'}", tmp / "writer.cpp", "-o", tmp / "writer", *linking)
    return tmp / "writer"


def plugin_xml(path, **ios):
    lines = ["<adios-config>"]
    for name, parameters in ios.items():
        lines.append(f'<io name="{name}"><engine type="plugin">')
        lines += [f'<parameter key="{key}" value="{value}"/>' for key, value in (PLUGIN | parameters).items()]
        lines.append("</engine></io>")
    path.write_text("\n".join([*lines, "</adios-config>"]))
    return path


def python(tmp, name, source, *arguments):
    (tmp / name).write_text(source)
    return [sys.executable, str(tmp / name), *map(str, arguments)]


def trainer(tmp):
    return python(tmp, "train.py", TRAINER, tmp)


def samples(tmp):
    found = []
    for path in tmp.glob("samples-*.pickle"):
        with path.open("rb") as file:
            while file.peek(1):
                found.append(pickle.load(file))
    return found


def run(tmp, simulation, env=None, timeout_s=80, **options):
    """Returns the samples that the trainer had, the ledger, and the ranks' exit codes and logs."""
    tmp.mkdir(exist_ok=True)
    with headrace.LocalRun(
        tmp / "run",
        simulation=list(map(str, simulation)),
        training=trainer(tmp),
        env=ENV | (env or {}),
        **options,
    ) as running:
        running.wait(timeout_s)
        codes = {name: code for name, code in running.exit_codes().items() if name.startswith("rank")}
        logs = {name: running.log_tail(name) for name in codes}
    return samples(tmp), headrace.Ledger.open(tmp / "run"), codes, logs


def main(check):
    """`check(tmp)` returns the exit code and a line."""
    with tempfile.TemporaryDirectory() as tmp:
        try:
            code, line = check(Path(tmp))
        except Exception as error:
            traceback.print_exc()
            code, line = 2, f"could not tell: {error!r}"[:400]
    print(line)
    sys.exit(code)


def command_line(*arguments, env=None):
    """Runs the `headrace` command. Returns its exit code and what it printed."""
    argv = [
        sys.executable,
        "-m",
        "headrace",
        *(shlex.join(a) if isinstance(a, list) else str(a) for a in arguments),
    ]
    done = subprocess.run(
        argv, env=os.environ | ENV | (env or {}), capture_output=True, text=True, timeout=100
    )
    return done.returncode, done.stdout + done.stderr
