"""Writes down what Headrace says of a run, through its API and commands: `-m check.claims RUN FILE [watch]`.

With `watch` it only polls the status. It runs in the run's namespaces, as it calls the keepers.
"""

import json
import random
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import headrace
from check.records import Event, Recorder, now

WATCHED = (
    "live", "phase", "version", "committed", "keeper", "etcd_leader", "error", "waiting", "waiting_for",
    "keep_rate", "feeders", "trainers", "groups", "samples", "awaited_nodes", "keepers",
)  # fmt: skip


def watch(run: Path, record: Recorder) -> None:
    while True:
        began = now()
        try:
            status = headrace.status(run)
            record("status", asked=began, **{key: status.get(key) for key in WATCHED})
            time.sleep(0.1 if status["live"] else 0.5)
        except Exception as error:
            record("no status", asked=began, what=repr(error), ours=isinstance(error, headrace.HeadraceError))
            time.sleep(0.5)


def command(*words: object) -> tuple[int, str]:
    argv = [sys.executable, "-m", "headrace", *map(str, words)]
    done = subprocess.run(argv, capture_output=True, text=True, timeout=120)
    return done.returncode, done.stdout + done.stderr


def exported(run: Path, scratch: Path) -> Event:
    code, text = command("export", run, "--optimizer", "-o", scratch / "model.pt")
    if code:
        return {"error": text}
    import torch  # which is slow

    from check.clients import model

    saved = torch.load(scratch / "model.pt")
    tally, uneven = model.decode([saved["model"][f"layers.{layer}"] for layer in range(model.LAYERS)], -1)
    described = model.describe(saved["model"], saved["optimizer"], saved["scheduler"])
    return described | {"v": saved["version"], "tally": tally, "uneven": uneven}


def single_fates(run: Path, ledger: Any, fates: list[Any]) -> list[str]:
    """Where the call and the command for one sample differ from `Ledger.fates`."""
    spans = [(lot, fate, indices[0]) for lot, parts in fates for fate, indices in parts if indices]
    some = random.sample(spans, min(50, len(spans)))
    wrong = [
        f"fate() of {lot} {i} is not {fate}"
        for lot, fate, i in some
        if ledger.fate((*lot[:4], i)).reason != fate[1]
    ]
    for (rank, _, step, kind, _), (state, reason, *_), index in some[: 3 * ledger.closed]:
        code, text = command("ledger", "fate", run, f"{rank}:{step}:{index}", "--kind", kind)
        if code or (reason or state) not in text.replace("held out", "held_out"):
            wrong.append(
                f"{rank}:{step}:{index} of {kind} is {state} {reason}, but the command says {text!r}"
            )
    return wrong


def alone(run: Path, scratch: Path, keeper: Path, close: int) -> list[object]:
    """What somebody finds who reads the closed run on that keeper's machine."""
    (directory := scratch / keeper.name).mkdir(mode=0o700)
    for name in ("run.toml", "secret"):
        shutil.copy2(run / name, directory)
    (directory / keeper.name).symlink_to(keeper.resolve())
    try:
        ledger = headrace.Ledger.open(directory, close=close)
        return [ledger.closed, ledger.committed, bool(ledger.state_dict())]
    except headrace.HeadraceError as error:
        return [str(error)]


def read_ledger(run: Path, scratch: Path, tables: Path) -> Event:
    ledger = headrace.Ledger.open(run)
    fates = [
        (
            tuple(lot),
            [((f.state, f.reason, f.version, f.process), at.tolist()) for f, at in ledger.fates(lot)],
        )
        for lot in ledger.lots()
    ]
    said = {
        "closed": ledger.closed,
        "committed": ledger.committed,
        "fates": fates,
        "totals": ledger.totals(),
        "versions": [version._asdict() for version in ledger.versions()],
        "commits": ledger.commits(),
        "scores": ledger.held_out_losses(),
        "open": ledger.open_ranges(),
        "nodes": ledger.nodes(),
        "unrecorded": ledger.unrecorded(),
        "members": ledger.members(),
        "bias": [[row.rank, row.kind, round(row.used * row.offered)] for row in ledger.bias()],
        "endings": [[*life, how] for life, how in ledger.endings().items()],
        "events": [[event.trainer, event.what, event.version] for event in ledger.trainer_events()],
        "differs": single_fates(run, ledger, fates),
        "audit": command("audit", run),
    }
    if (asked := run.parent / "asked.json").exists():
        said["asked"] = [[key, ledger.fate(tuple(key)).state] for key in json.loads(asked.read_text())]
    if ledger.closed:
        close = said["close"] = headrace.status(run)["close"]
        said["tables_exported"] = command("ledger", "export", run, "-o", tables)
        said["alone"] = {keeper.name: alone(run, scratch, keeper, close) for keeper in run.glob("keeper-?")}
        said["status"] = headrace.status(run, exact=True)["samples"]
        said["succeeded"] = headrace.overview(run)["succeeded"]
    return said


def read(run: Path, file: Path) -> None:
    said: Event = {"t": now()}
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor() as threads:
        export = threads.submit(exported, run, Path(scratch))
        try:
            said |= read_ledger(run, Path(scratch), file.with_suffix(".tables"))
        except Exception as error:
            said["error"] = repr(error)
        said["export"] = export.result()
    file.write_text(json.dumps(said))


if __name__ == "__main__":
    if sys.argv[3:]:
        watch(Path(sys.argv[1]), Recorder(sys.argv[2]))
    read(Path(sys.argv[1]), Path(sys.argv[2]))
