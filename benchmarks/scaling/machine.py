"""One machine of a scaling run: it starts its own processes, watches them, and packs up what they wrote.

It has a desk and a run directory of its own, and hears from no other machine. The first keeper's machine
also follows the run's status. Every machine draws the same victims for the workload's pauses, and pauses
those that are its own.
The leader's machine kills its keeper, and a row's machines their processes, if they are asked to.
"""

import argparse
import os
import random
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any
from zipfile import ZIP_LZMA, ZipFile
from zlib import crc32

import msgspec
import numpy as np
import psutil
from msgspec import Struct

import headrace
from benchmarks.harness.faults import Saboteur, Strike
from benchmarks.harness.records import Desk, Ready, sleep_until
from benchmarks.harness.watcher import Watcher
from benchmarks.harness.workload import Workload
from benchmarks.scaling import interference, peer
from benchmarks.scaling.clocks import Clock, set_clock, tell_time
from benchmarks.scaling.interference import Interference
from benchmarks.scaling.peer import Command
from headrace.ledger.source import MissingFile

ROOT = Path(__file__).parents[2]
ROLES = ("keeper", "simulation", "training")
END_PATIENCE_S = 90.0
STATUS_EVERY_S, RESTART_AFTER_S = 2.0, 0.5
STOP_AFTER_S, DRAIN_S = 3.0, 10.0  # from the window's end, for a run that is not left to drain
ASK_AHEAD_S = 1.0  # who leads
ASK_FOR_ROW_S = 1.0, 6.0  # before the window
LOG_TAIL_BYTES = {"keeper": 1_000_000, "simulation": 4_000, "training": 20_000}


class Report(Struct):
    """What a machine saw of its own processes. Times are on its own monotonic clock."""

    role: str
    index: int
    opens_at: float
    error: str
    starts: dict[str, int]
    sweeps: list[dict[str, Any]]
    statuses: list[dict[str, Any]]  # each with `at_s`, from the window's opening
    system: str = "headrace"
    strikes: list[Strike] = []  # the workload's pauses of this machine's processes
    late: list[str] = []  # the ranks and trainers that were not ready when the window opened
    interference: Interference = msgspec.field(default_factory=Interference)
    round_trip_s: float | None = None  # to the first keeper's machine, on whose clock `opens_at` then is
    started_at: float = 0.0  # its processes
    ended_at: dict[str, float] = {}


def address(text: str) -> tuple[str, int]:
    host, _, port = text.rpartition(":")
    return host, int(port)


def commands(workload: Workload, desk: Desk, options: argparse.Namespace) -> dict[str, Command]:
    def python(name: str, module: str) -> list[str]:
        is_traced = options.role != "simulation" and not options.untraced
        logbook = ["benchmarks.scaling.logbook", str(desk.directory / "logbooks"), name] if is_traced else []
        return [sys.executable, "-m", *logbook, module]

    def verb(name: str, *arguments: str) -> Command:
        return [*python(name, "headrace"), name.rpartition("-")[0], str(desk.run), *arguments], {}

    def pair(service: str, user: str, number: int, **env: str) -> dict[str, Command]:
        node, name = f"{service}-{number}", f"{user}-{number}"
        module = "layered_trainer" if user == "trainer" and workload.training.layers else user
        script = [*python(name, f"benchmarks.harness.{module}"), str(desk.directory), name]
        return {
            node: verb(node, "--node", node, *(["--host", options.host] if options.host else [])),
            name: (script, {"HEADRACE_RUN": str(desk.run), "HEADRACE_NODE": node, **env}),
        }

    index = options.index
    if options.role == "keeper":
        return {f"keeper-{index}": verb(f"keeper-{index}", "--index", str(index))}
    found, ranks = {}, workload.simulation.ranks
    if options.role == "training":
        for node in range(options.trainers)[index * options.nodes_a_machine :][: options.nodes_a_machine]:
            found |= pair("stager", "trainer", node, HEADRACE_NAME=f"trainer-{node}")
    else:
        for rank in range(ranks)[index * options.feeders_a_machine :][: options.feeders_a_machine]:
            found |= pair("feeder", "rank", rank, HEADRACE_RANK=str(rank), HEADRACE_RANKS=str(ranks))
    return found


class Processes:
    """Each is started again after any exit but 0, except a rank, which would repeat its load."""

    def __init__(self, commands: dict[str, Command], logs: Path) -> None:
        self._commands, self._logs = commands, logs
        self.starts = dict.fromkeys(commands, 0)
        self.ended_at: dict[str, float] = {}
        self.running = {name: self._start(name) for name in commands}

    def pids(self) -> dict[str, int]:
        return {name: process.pid for name, process in list(self.running.items())}

    def pid(self, name: str) -> int | None:
        return self.pids().get(name)

    def tend(self) -> None:
        for name, process in list(self.running.items()):
            if process.poll() and not name.startswith("rank-"):
                self.running[name] = self._start(name)
            elif process.returncode is not None:
                del self.running[name]
                self.ended_at[name] = time.monotonic()

    def kill(self) -> None:
        for process in self.running.values():
            process.kill()
            process.wait()

    def _start(self, name: str) -> subprocess.Popen[bytes]:
        argv, own = self._commands[name]
        path = os.pathsep.join(filter(None, [str(ROOT), os.environ.get("PYTHONPATH")]))
        env = os.environ | {"PYTHONPATH": path, "OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"} | own
        self.starts[name] += 1
        with open(self._logs / f"{name}.log", "ab") as log:
            return subprocess.Popen(argv, env=env, stdout=log, stderr=log)


def write_settings(workload: Workload, run: Path, keepers: list[str], start: float) -> None:
    settings = workload.run_settings()
    # Without an id, the ranks of two runs with one secret would put into each other's feeders.
    settings["run"] |= {"keepers": keepers, "id": 1 + crc32(f"{keepers} {start}".encode())}
    settings.setdefault("simulation", {})["ranks"] = workload.simulation.ranks
    lines = []
    for section, values in settings.items():
        lines += [f"[{section}]", *(f"{k} = {msgspec.json.encode(v).decode()}" for k, v in values.items())]
    run.mkdir()
    (run / "run.toml").write_text("\n".join(lines) + "\n")


def follow_status(run: Path, opens_at: float, statuses: list[dict[str, Any]]) -> None:
    while not statuses or statuses[-1]["phase"] != "closed":
        time.sleep(STATUS_EVERY_S)
        with suppress(headrace.HeadraceError, OSError):
            status = headrace.status(run)
            quiet = sum(member["quiet"] for group in status.get("groups", ()) for member in group)
            brief = {key: status.get(key) for key in ("phase", "version", "trainers", "feeders", "keep_rate")}
            statuses.append(brief | {"quiet": quiet, "at_s": round(time.monotonic() - opens_at, 1)})


def add_claims(options: argparse.Namespace) -> dict[str, Any]:
    """Reads a keeper's ledger into its archive. That takes minutes at full size, and would slow a run."""
    from benchmarks.harness.evidence import gather_claims  # imports PyTorch

    desk = Desk(options.directory.resolve())
    try:
        # The other keepers are out of sight, so the close must be named. A run that did not close fails here.
        claims = vars(gather_claims(headrace.Ledger.open(desk.run, close=1), desk.workload()))
    except MissingFile as error:  # only two of three keepers need have the last checkpoint
        return {"error": str(error)}
    arrays = {name: claims.pop(name) for name in list(claims) if isinstance(claims[name], np.ndarray)}
    with ZipFile(options.records / f"keeper-{options.index}.zip", "a", ZIP_LZMA) as archive:
        with archive.open("claims.npz", "w") as file:
            np.savez(file, **arrays)
        archive.writestr("claims", msgspec.msgpack.encode(claims | {"reasons": dict(claims["reasons"])}))
    return {"error": ""}


def see_headrace_out(processes: Processes, closes_at: float) -> str:
    """Returns when the run has closed, with what went wrong."""
    while processes.running and time.monotonic() < closes_at + END_PATIENCE_S:
        time.sleep(RESTART_AFTER_S)
        processes.tend()
    return f"{', '.join(list(processes.running)[:4])} did not end" if processes.running else ""


def see_peer_out(processes: Processes, closes_at: float) -> str:
    """The peer's processes never end by themselves, and one that dies cannot be started again."""
    sleep_until(closes_at)
    dead = [name for name, process in processes.running.items() if process.poll() is not None]
    time.sleep(STOP_AFTER_S)  # so that no other machine sees a link break inside its window
    return f"{', '.join(dead[:4])} died" if dead else ""


def stop_early(run: Path, closes_at: float) -> None:
    """With seconds of compute a batch, the samples that are left would take minutes to train on."""
    sleep_until(closes_at + STOP_AFTER_S)
    headrace.stop(run, patience_s=DRAIN_S, wait=False)


def kill_if_leading(run: Path, index: int, processes: Processes, at: float, strikes: list[Strike]) -> None:
    """Its etcd member dies with it. `Processes` starts both again."""
    sleep_until(at - ASK_AHEAD_S)
    if headrace.status(run).get("keeper") == index:
        sleep_until(at)
        kill(processes, [f"keeper-{index}"], at, strikes)


def kill_if_in_row(
    run: Path, processes: Processes, opens_at: float, at: float, strikes: list[Strike]
) -> None:
    """The last row, with its trainers. The machines ask at scattered times, so as not to crowd the leader."""
    sleep_until(opens_at - random.uniform(*ASK_FOR_ROW_S))
    row = {member["name"] for member in headrace.status(run)["groups"][-1]}
    sleep_until(at)
    for stager in row & processes.starts.keys():
        kill(processes, [stager, stager.replace("stager", "trainer")], at, strikes)


def kill(processes: Processes, names: list[str], at: float, strikes: list[Strike]) -> None:
    """Their children die with them. `Processes` starts them again."""
    for victim in [psutil.Process(processes.pid(name)) for name in names]:
        for process in [victim, *victim.children(recursive=True)]:
            with suppress(psutil.NoSuchProcess):
                process.kill()
    strikes.append(Strike("kill", names, at, time.monotonic()))


def in_background(work: Callable[..., None], *arguments: object) -> None:
    threading.Thread(target=work, args=arguments, daemon=True).start()


def run_machine(workload: Workload, options: argparse.Namespace) -> dict[str, Any]:
    ours = options.system == "headrace"
    if ours and not os.environ.get("HEADRACE_SECRET"):
        raise SystemExit("Set HEADRACE_SECRET, to the same on every machine.")
    if not ours and options.role == "keeper":
        return {"error": ""}  # the peer has none
    desk, logs = Desk(options.directory.resolve()), options.directory / "logs"
    desk.set_up(workload)
    logs.mkdir()
    (logbooks := desk.directory / "logbooks").mkdir()
    desk.announce(opens_at := options.start - time.time() + time.monotonic())
    closes_at, statuses, late, clock = opens_at + workload.seconds, [], [], Clock(opens_at)
    if ours:
        write_settings(workload, desk.run, options.keepers, options.start)
        in_background(set_clock, address(options.keepers[0]), clock)
    if (options.role, options.index) == ("keeper", 0):
        in_background(tell_time, address(options.keepers[0]), opens_at)
        in_background(follow_status, desk.run, opens_at, statuses)
        if workload.training.layers:
            in_background(stop_early, desk.run, closes_at)

    started_at = time.monotonic()
    processes = Processes(commands(workload, desk, options) if ours else peer.prepare(desk, options), logs)
    saboteur = Saboteur(workload, processes)
    if options.role == "keeper" and (at_s := options.kill_leader_at_s) is not None:
        in_background(kill_if_leading, desk.run, options.index, processes, opens_at + at_s, saboteur.strikes)
    if options.role == "training" and (at_s := options.kill_row_at_s) is not None:
        in_background(kill_if_in_row, desk.run, processes, opens_at, opens_at + at_s, saboteur.strikes)

    interface = peer.interface_of(options.host or socket.gethostname())

    def play_window() -> None:
        sleep_until(opens_at)
        ready = {name for name, records in desk.notebooks() if any(isinstance(r, Ready) for r in records)}
        late.extend(
            name for name in processes.starts.keys() - ready if name.startswith(("rank-", "trainer-"))
        )
        saboteur.play(opens_at)

    try:
        in_background(play_window)
        with Watcher(processes.pids) as watcher, interference.recording(interface) as interfered:
            error = (see_headrace_out if ours else see_peer_out)(processes, closes_at)
    finally:
        processes.kill()

    sweeps = [{k: dict(v) if isinstance(v, dict) else v for k, v in vars(s).items()} for s in watcher.sweeps]
    report = Report(options.role, options.index, clock.opens_at, error, processes.starts, sweeps, statuses)
    report.system, report.late, report.interference = options.system, late, interfered
    report.round_trip_s, report.started_at, report.ended_at = (
        clock.round_trip_s,
        started_at,
        processes.ended_at,
    )
    report.strikes = [strike for strike in saboteur.strikes if set(strike.names) & set(processes.starts)]
    options.records.mkdir(parents=True, exist_ok=True)
    with ZipFile(options.records / f"{options.role}-{options.index}.zip", "w", ZIP_LZMA) as archive:
        archive.writestr("report", msgspec.msgpack.encode(report))
        for path in [
            desk.directory / "workload.json",
            *(desk.directory / "notebooks").iterdir(),
            *logbooks.iterdir(),
        ]:
            archive.write(path, path.relative_to(desk.directory))
        for path in logs.iterdir():
            archive.writestr(f"logs/{path.name}", path.read_bytes()[-LOG_TAIL_BYTES[options.role] :])
    return {"error": error}
