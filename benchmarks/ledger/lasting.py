"""What a long ledger costs: to audit, to ask one fate, to restart a keeper on, to export and to keep.

Each reader is the real command in a fresh process, so its time includes its start and its peak memory is its
own. The ledger's files are dropped from the page cache before each.
"""

import multiprocessing
import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

import psutil

from benchmarks.ledger import history
from benchmarks.ledger.writers import PUT_SAMPLES, ROUNDS_A_STEP, STEP_S, Traffic
from headrace.core.settings.run import Run
from headrace.keeper.peers import PeerLinks
from headrace.launch.rundir import create_run, free_keepers, render
from headrace.ledger.source import Source
from headrace.storage import repair
from headrace.storage.blobs import BlobStore
from headrace.storage.disk import FileDisk, list_files
from headrace.transport.host import RealHost

BYTES_A_SAMPLE = 4  # on disk while it is built, with room to spare


class Spent(NamedTuple):
    seconds: float
    cpu_s: float
    peak_gb: float
    said: str


def command(directory: Path, *arguments: object) -> Spent:
    os.sync()
    for path in directory.glob("keeper-0/*/*"):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    began = time.monotonic()
    argv = [sys.executable, "-m", "headrace", *map(str, arguments)]
    with subprocess.Popen(argv, stdout=subprocess.PIPE, text=True) as process:
        said = process.stdout.read()
        _, status, usage = os.wait4(process.pid, 0)
    if status:
        raise RuntimeError(f"{argv} failed: {said}")
    return Spent(
        time.monotonic() - began, usage.ru_utime + usage.ru_stime, usage.ru_maxrss * 1024 / 1e9, said
    )


def start_keeper(directory: Path) -> float:
    """Runs the part of a keeper that reads its ledger. Returns the MB read by the time it has caught up.

    It goes on until it has left a mark, and then ends without warning.
    """
    run = Run.open(directory)
    repair.MARK_EVERY_S = 0.25  # nothing new is filed, so this only saves waiting
    host, read_mb = RealHost(run), []
    before = psutil.Process().io_counters().read_chars
    disk = FileDisk(run.keeper_directory(0), host)
    peers = PeerLinks(host, disk, run.config.run.keepers, 0)
    copy = repair.LedgerRepair(host, disk, peers, BlobStore(host, disk, peers), run.config.ledger)

    def look() -> None:
        if copy.caught_up and not read_mb:
            read_mb.append((psutil.Process().io_counters().read_chars - before) / 1e6)
        host.stop() if read_mb and disk.marked().whole_to else host.after(0.01, look)

    look()
    host.run()
    return read_mb[0]


def in_fresh_process(function: Any, *arguments: Any) -> Any:
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as fresh:
        return fresh.submit(function, *arguments).result()


def build(directory: Path, traffic: Traffic) -> None:
    history.write(Run.open(directory), traffic)


def shrink(directory: Path) -> int:
    return history.shrink_all(Run.open(directory))


def measure(
    directory: Path, feeders: int, steps: int, compact_after_mb: float, export: bool
) -> dict[str, Any]:
    traffic, run_s = Traffic(feeders, feeders // 8, steps * ROUNDS_A_STEP, 0.0), steps * STEP_S
    samples = traffic.ranks * PUT_SAMPLES * steps
    directory.mkdir()
    if shutil.disk_usage(directory).free < samples * BYTES_A_SAMPLE:
        raise RuntimeError(f"{directory} needs {samples * BYTES_A_SAMPLE / 1e9:.0f} GB free: pass --under.")

    def audit() -> Spent:
        spent = command(directory, "audit", directory)
        if not any(line.split()[:2] == ["used", f"{samples:,}"] for line in spent.said.splitlines()):
            raise RuntimeError(f"The audit did not find {samples:,} samples used: {spent.said}")
        return spent

    def fate(step: int) -> Spent:
        spent = command(directory, "ledger", "fate", directory, f"{traffic.ranks // 3}:{step}:7")
        if "used, version" not in spent.said:
            raise RuntimeError(f"That sample was used: {spent.said}")
        return spent

    with free_keepers(1) as keepers:
        settings = {"run": {"keepers": keepers}, "ledger": {"compact_after_mb": compact_after_mb}}
        create_run(directory, settings)
        in_fresh_process(build, directory, traffic)
        own = directory / "keeper-0"
        archive_bytes, audited = sum(file.nbytes for file in list_files(own, "archive")), audit()
        fates = [fate(step) for step in (0, steps // 2, steps - 1)]
        with history.as_after_a_day(Run.open(directory), run_s) as parts_a_day:
            fates_after_a_day = [fate(step) for step in (0, steps // 2, steps - 1)]
        figures = {
            "run_s": run_s,
            "archive_gb": round(archive_bytes / 1e9, 6),
            "uncompacted_mb": round(
                sum(f.nbytes for f, _ in Source.with_records(Run.open(directory)).stream()) / 1e6
            ),
            "audit_speed": round(run_s / audited.seconds, 1),
            "audit_cpu_s": round(audited.cpu_s, 1),
            "audit_peak_gb": round(audited.peak_gb, 2),
            "fates_s": [round(spent.seconds, 2) for spent in fates],
            "fates_cpu_s": [round(spent.cpu_s, 2) for spent in fates],
            "fates_after_a_day_s": [round(spent.seconds, 2) for spent in fates_after_a_day],
            "parts_a_day": parts_a_day,
            "cores": len(os.sched_getaffinity(0)),
            "load": round(os.getloadavg()[0]),
            "first_start_read_mb": round(in_fresh_process(start_keeper, directory), 1),
            "restart_read_mb": round(in_fresh_process(start_keeper, directory), 1),
        }
        print(figures, file=sys.stderr, flush=True)  # the rest takes minutes more
        if export:
            spent = command(directory, "ledger", "export", directory, "--spans-only")
            figures |= {
                "export_speed": round(run_s / spent.seconds, 1),
                "export_peak_gb": round(spent.peak_gb, 2),
            }
        settings["ledger"]["shrink_after_s"] = 60
        (directory / "run.toml").write_text(render(settings))
        began = time.monotonic()
        figures["shrunk_gb_h"] = round(in_fresh_process(shrink, directory) / 1e9 * 3600 / run_s, 3)
        figures["shrink_speed"] = round(run_s / (time.monotonic() - began), 1)
        figures["shrunk_audit_speed"] = round(run_s / audit().seconds, 1)
    shutil.rmtree(directory)
    return figures
