"""Writes down what the system says of a run, through its API and commands: `claims.py RUN_DIR FILE [watch]`.

With `watch` it only asks for the status, over and over.
"""

import json
import random
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import data

import headrace

run, file = sys.argv[1:3]


def watch():
    record = data.Record(file)
    while True:
        began = time.time()
        try:
            status = headrace.status(run)
            keys = ("live", "phase", "version", "committed", "keeper", "etcd_leader", "error", "waiting")
            record("status", asked=began, **{key: status.get(key) for key in keys})
            time.sleep(0.1 if status["live"] else 0.5)
        except Exception as error:
            record("no status", what=repr(error), known=isinstance(error, headrace.HeadraceError))
            time.sleep(0.5)


def command(*words):
    done = subprocess.run(
        [sys.executable, "-m", "headrace", *words], capture_output=True, text=True, timeout=120
    )
    return [done.returncode, done.stdout + done.stderr]


def exported(scratch):
    import model
    import torch

    code, text = command("export", run, "--optimizer", "-o", f"{scratch}/model.pt")
    if code:
        return {"error": text}
    saved = torch.load(f"{scratch}/model.pt")
    tally, uneven = model.decode([saved["model"][f"layers.{layer}"] for layer in range(model.LAYERS)], -1)
    return {
        **model.describe(saved["model"], saved["optimizer"], saved["scheduler"]),
        "v": saved["version"],
        "tally": tally,
        "uneven": uneven,
    }


def tables(scratch, fates):
    """Where the Parquet table and the command for one sample differ from `Ledger.fates`."""
    import duckdb

    code, text = command("ledger", "export", run, "-o", f"{scratch}/tables")
    if code:
        return [f"ledger export failed: {text[-300:]}"]
    rows = duckdb.sql(
        "SELECT rank, incarnation, step, kind, index, state, reason, version FROM "
        f"'{scratch}/tables/samples.parquet'"
    ).fetchall()
    ours = {
        (*lot[:4], index, *fate[:3]) for lot, parts in fates for fate, indices in parts for index in indices
    }
    wrong = [f"only one of the table and fates() has {row}" for row in list(ours ^ set(rows))[:3]]
    wrong += ["the table repeats a row"] * (len(rows) != len(set(rows)))
    for rank, _, step, kind, index, state, reason, _ in random.sample(
        sorted(ours, key=str), min(3, len(ours))
    ):
        code, text = command("ledger", "fate", run, f"{rank}:{step}:{index}", "--kind", kind)
        if code or not any(
            word and word in text.replace("held out", "held_out") for word in (reason or state,)
        ):
            wrong.append(
                f"ledger fate {rank}:{step}:{index} {kind} is {state} {reason}, but the command says {text!r}"
            )
    return wrong


def alone(scratch, keeper):
    """What somebody finds who reads the closed run on that keeper's machine."""
    (directory := Path(scratch, keeper.name)).mkdir(mode=0o700)
    for name in ("run.toml", "secret"):
        shutil.copy2(Path(run, name), directory)
    (directory / keeper.name).symlink_to(keeper.resolve())
    try:
        ledger = headrace.Ledger.open(directory)
        return [ledger.closed, ledger.committed, bool(ledger.state_dict())]
    except headrace.HeadraceError as error:
        return [str(error)]


def read():
    said = {"t": time.time()}
    with tempfile.TemporaryDirectory() as scratch:
        try:
            ledger = headrace.Ledger.open(run)
            fates = [
                (
                    tuple(lot),
                    [((f.state, f.reason, f.version, f.process), at.tolist()) for f, at in ledger.fates(lot)],
                )
                for lot in ledger.lots()
            ]
            said |= {
                "closed": ledger.closed,
                "committed": ledger.committed,
                "fates": fates,
                "totals": ledger.totals(),
                "versions": [v._asdict() for v in ledger.versions()],
                "commits": ledger.commits(),
                "scores": ledger.held_out_losses(),
                "open": ledger.open_ranges(),
                "unrecorded": ledger.unrecorded(),
                "members": ledger.members(),
                "endings": [[*life, how] for life, how in ledger.endings().items()],
                "events": [[e.trainer, e.what, e.version] for e in ledger.trainer_events()],
            }
            some = random.sample(
                [(lot, fate, at[0]) for lot, parts in fates for fate, at in parts if at],
                min(50, len(fates) // 2),
            )
            said["differs"] = [
                f"fate() of {lot} {at} differs from {fate}"
                for lot, fate, at in some
                if ledger.fate((*lot[:4], at)).reason != fate[1]
            ]
            said["audit"] = command("audit", run)
            if ledger.closed:
                said["differs"] += tables(scratch, fates)
                said["alone"] = {keeper.name: alone(scratch, keeper) for keeper in Path(run).glob("keeper-?")}
                said["status"], said["succeeded"] = (
                    headrace.status(run, exact=True)["samples"],
                    headrace.overview(run)["succeeded"],
                )
        except Exception as error:
            said["error"] = repr(error)
        said["export"] = exported(scratch)
    Path(file).write_text(json.dumps(said))


watch() if sys.argv[3:] else read()
