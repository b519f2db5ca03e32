"""Accounting alone at the target's rate: 32,768 ranks on 4,096 feeders, 512 stagers, 4.6 M samples a second.

Real event buffers write a row for every hop of every block, and a receipt for every round, four rounds a
second. Three real keepers file them, on their disks and in etcd, and the leader has them compacted.

Headroom is 1 over the share of a core that a process needs. Some work is done one piece at a time, and for
that it is 1 over the share of the time that one is under way: `decisions`; `compacting`, from asking for a
generation of the archive until its files are written; and `archiving`, from then until they are on two disks
and the commit pointer names them. The compactor has several threads, and `compactor_cores` says how many
cores it kept busy on average. `headroom` is the least of all these, and `--speed 2` puts it to the test. At
the end, every row and receipt is read back and compared with what was written.

The three keepers, their etcd members and the compactor share 8 cores. The writers stand for thousands of
other machines, and have the rest. With fewer than 16 in all, everything shares them, and the writers then
crowd out the compactor, which runs at low priority.

Then ten minutes of such records are built, and one minute for comparison, to see what grows with the length
of a run: see lasting.py.
"""

import argparse
import ctypes
import math
import multiprocessing
import os
import queue
import shutil
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import psutil

import headrace
from benchmarks.harness.drive import ROOT
from benchmarks.ledger import lasting
from benchmarks.ledger.writers import (
    PUT_SAMPLES,
    RECEIPTS,
    ROUNDS_A_STEP,
    STEP_S,
    Traffic,
    Writers,
    as_partial,
    weigh,
)
from benchmarks.topology.roles import die_with_parent
from benchmarks.topology.site import cpu_s, live_status
from headrace.core.host import Link, Receiver, new_id
from headrace.core.messages import EventBatches, Message
from headrace.core.messages.rosters import Roster
from headrace.core.settings.config import LedgerSettings
from headrace.core.settings.run import Run
from headrace.core.stored import records
from headrace.core.stored.archive import Generation
from headrace.keeper.compactor import CompactorProcess
from headrace.keeper.keeper import Keeper
from headrace.keeper.service import MAX_LINKS
from headrace.launch.rundir import create_run, free_keepers
from headrace.ledger import claims as says
from headrace.ledger.source import Source
from headrace.protocol.log.commit_log_events import Append, BatchesArrived, Decide
from headrace.storage.disk import FileDisk
from headrace.storage.etcd.client import EtcdClient
from headrace.storage.etcd.process import EtcdSupervisor
from headrace.transport.host import RealHost
from headrace.transport.logs import start_logging

KEEPERS, WRITERS = 3, 16
KEEPERS_CORES = 8
PATIENCE_S = 20.0
JOINING_S = 60.0  # 16 processes play all the feeders, and `feeders_joined_s` says how long they took
FORK = multiprocessing.get_context("fork")


class Clerk(Receiver):
    """Stands where the rounds would: it files the stagers' event batches, and decides each round once it is
    whole.
    """

    def __init__(self, host: RealHost, keeper: Keeper, stagers: int, busy_s: Any, versions: Any) -> None:
        self._host, self._keeper, self._stagers = host, keeper, stagers
        self._busy_s, self._versions = busy_s, versions  # shared with the driver
        self._rounds: defaultdict[int, list[records.PartialSum]] = defaultdict(list)
        self._next, self._deciding = 0, False
        self._links: dict[int, Link] = {}
        self._confirmed: Counter[int] = Counter()
        self._confirm()

    def on_message(self, link: Link, message: Message, payload: np.ndarray) -> None:
        if self._keeper.leader is None:
            return
        writer = self._keeper.leader.writer
        if message.writer not in self._links:
            self._links[message.writer] = link
            writer.step(Append(records.Joined(message.writer, "stager", "node")))
        if (batch := message.event_batches[0]).number > 0:
            writer.step(BatchesArrived(message.writer, message.durable, message.event_batches))
        else:
            self._rounds[-batch.number].append(as_partial(batch, new_id(self._host.random)))
            self._decide()

    def _decide(self) -> None:
        def decided() -> None:
            self._busy_s.value += self._host.now() - began
            self._versions.value, self._deciding = self._next, False
            self._decide()

        if self._deciding or len(self._rounds[self._next]) < self._stagers:
            return
        partials, began = self._rounds.pop(self._next), self._host.now()
        self._next, self._deciding = self._next + 1, True
        decision = records.Decision(self._next, 1 << 60, self._next, 1 << 61, 1, 0.5)
        self._keeper.leader.writer.submit(Decide(decision, [Roster.of(partials)], 0), decided)

    def _confirm(self) -> None:
        self._host.after(0.25, self._confirm)
        if self._keeper.leader and (published := self._keeper.leader.commit_log.published):
            for writer, link in self._links.items():
                if (durable := published.event_batches.get(writer, 0)) > self._confirmed[writer]:
                    self._confirmed[writer] = durable
                    link.send(EventBatches(writer, durable, []))


class TimedCompactor(CompactorProcess):
    """Notes how long each generation took to make, and then to store, in an array shared with the driver."""

    keeper: Keeper

    def __init__(self, run: Run, index: int, host: RealHost, took_s: Any) -> None:
        super().__init__(run, index, host)
        self._took_s, self._named_at = took_s, 0.0

    def start(self, pointer: records.CommitPointer, done: Callable[[Generation | None], None]) -> None:
        number, began = pointer.archive.manifest.number + 1 if pointer.archive else 1, self._host.now()

        def made(generation: Generation | None) -> None:
            self._took_s[number][0] += self._host.now() - began
            if generation:
                await_naming(self._host.now())
            done(generation)

        def await_naming(made_at: float) -> None:
            archive = self.keeper.leader and self.keeper.leader.commit_log.pointer.archive
            if archive and archive.manifest.number >= number:
                self._took_s[number][1] = self._host.now() - max(made_at, self._named_at)
                self._named_at = self._host.now()
            else:
                self._host.after(0.01, partial(await_naming, made_at))

        super().start(pointer, made)


def keep(run: Run, index: int, traffic: Traffic, busy_s: Any, versions: Any, compactions_s: Any) -> None:
    """As the keeper's service, with a door for the clerk."""
    die_with_parent()
    start_logging("keeper", f"keeper-{index}")
    host, member = RealHost(run), EtcdSupervisor(run, index)
    disk = FileDisk(run.keeper_directory(index), host)
    store, compactor = EtcdClient(run, index, host), TimedCompactor(run, index, host, compactions_s)
    keeper = compactor.keeper = Keeper(
        host, store, disk, run.config, index, None, host.stop, compactor=compactor
    )
    if index:  # the clerk cannot follow a change of leader, which a starved machine would bring
        keeper._election._is_time_to_read = lambda now: False
    host.listen(run.config.run.keepers[index], keeper, limit=MAX_LINKS)
    clerk = Clerk(host, keeper, traffic.stagers, busy_s, versions)
    host.listen(run.local_address("clerk", str(index)), clerk, limit=WRITERS)
    member.start()
    host.run()


def write(run: Run, traffic: Traffic, share: int, active: int, opens_at: Any, results: Any) -> None:
    die_with_parent()
    writers = Writers(run, traffic, share, WRITERS, run.local_address("clerk", str(active)))
    host = writers.host

    def wait() -> None:
        if not opens_at.value:
            return host.after(0.1, wait)
        for number in range(traffic.rounds):
            due = opens_at.value + number * traffic.round_s
            host.after(due - host.now(), partial(writers.play, number, due))
        host.after(due + traffic.round_s - host.now(), partial(settle, time.process_time(), False))

    def settle(cpu_before_s: float, waited: bool) -> None:
        if not waited:
            writers.cpu_s["relay"] = time.process_time() - cpu_before_s - writers.cpu_s.total()
        if not writers.settled:
            writers.send_event_batches()
            return host.after(0.1, partial(settle, cpu_before_s, True))
        results.put((writers.cpu_s, writers.late_s, host.now()))

    wait()
    host.run()


def _await(what: str, condition: Any, run: Run, patience_s: float = PATIENCE_S) -> dict[str, Any]:
    give_up_at = time.monotonic() + patience_s
    while not ((status := live_status(run.directory)) and condition(status)):
        if time.monotonic() > give_up_at:
            raise TimeoutError(f"gave up waiting for {what}, with {status and status['feeders']} feeders")
        time.sleep(0.25)
    return status


def _last_filed(run: Run) -> int:
    """The latest version that the segments or the archive hold."""
    source = Source.with_records(run)
    last = archive.manifest.parts[-1].last_version if (archive := source.archive()) else 0
    entries = (entry for _, segment in source.stream() for entry in segment.entries)
    return max([last, *(entry.decision.version for entry in entries if isinstance(entry, records.Version))])


def _peak_gb(pid: int) -> float:
    return int(Path(f"/proc/{pid}/status").read_text().partition("VmHWM:")[2].split()[0]) * 1024 / 1e9


def play(run: Run, traffic: Traffic) -> dict[str, Any]:
    """Each kind of process's share of a core, and whether the keepers kept up."""
    busy_s, versions, opens_at, results = (
        FORK.RawValue("d"),
        FORK.RawValue("q"),
        FORK.RawValue("d"),
        FORK.Queue(),
    )
    seconds = traffic.rounds * traffic.round_s
    cores = sorted(os.sched_getaffinity(0))
    apart = len(cores) >= 2 * KEEPERS_CORES
    keepers_cores, writers_cores = (cores[:KEEPERS_CORES], cores[KEEPERS_CORES:]) if apart else (cores, cores)
    compactions_s = FORK.RawArray(ctypes.c_double * 2, 10 * traffic.rounds + 100)  # by generation

    def start(cores: list[int], target: Any, *arguments: Any) -> psutil.Process:
        process = FORK.Process(target=lambda: (os.sched_setaffinity(0, cores), target(*arguments)))
        process.start()
        processes.callback(process.join)
        processes.callback(process.kill)
        return psutil.Process(process.pid)

    with ExitStack() as processes:
        keepers = [
            start(keepers_cores, keep, run, index, traffic, busy_s, versions, compactions_s)
            for index in range(KEEPERS)
        ]
        first = _await("a keeper", lambda status: True, run)
        for share in range(WRITERS):
            start(writers_cores, write, run, traffic, share, first["keeper"], opens_at, results)
        began = time.monotonic()
        _await("the feeders", lambda status: status["feeders"] == traffic.feeders, run, JOINING_S)
        joined_s = time.monotonic() - began
        opens_at.value = time.monotonic() + 0.5
        time.sleep(0.5)
        etcds = [keeper.children()[0] for keeper in keepers]
        before = [cpu_s(process.pid) for process in keepers + etcds]
        time.sleep(seconds)
        spent = [
            cpu_s(process.pid) - earlier for process, earlier in zip(keepers + etcds, before, strict=True)
        ]
        compactors = [child for child in keepers[first["keeper"]].children() if child not in etcds]
        compactor_cpu_s = sum(cpu_s(child.pid) for child in compactors)
        compactor_peak_gb = max((_peak_gb(child.pid) for child in compactors), default=0)
        decided, deciding_s = versions.value, busy_s.value
        source = Source.with_records(run)
        archive, generations = (
            source.archive(),
            source.pointer.archive.manifest.number if source.pointer.archive else 0,
        )
        etcd_mb = max(etcd.memory_info().rss for etcd in etcds) / 1e6
        try:
            writers = [results.get(timeout=PATIENCE_S) for _ in range(WRITERS)]
            _await("the last version", lambda status: status["version"] == traffic.rounds, run)
            _await("the last version's segment", lambda _: _last_filed(run) == traffic.rounds, run)
        except (TimeoutError, queue.Empty):
            print(f"The keepers fell behind: {decided} of {traffic.rounds} rounds in time.")
            return {"headrooms": {"decisions": round(decided / traffic.rounds, 2)}}
    cpu = sum((cpu for cpu, _, _ in writers), Counter())
    shares = {
        "feeder": cpu["feeder"] / traffic.feeders,
        # One process here relays for as many feeders as lie under one of the keeper's children.
        "relay": max(cpu["relay"] for cpu, _, _ in writers),
        "stager": cpu["stager"] / traffic.stagers,
        "keeper": spent.pop(first["keeper"]),
        "standby": max(spent[: KEEPERS - 1]),
        "etcd": max(spent[KEEPERS - 1 :]),
        "decisions": deciding_s * traffic.rounds / max(1, decided),
    }
    compacted = archive.manifest.parts[-1].last_version if archive else 0
    compacted_s = max(0, compacted) * traffic.round_s
    for stage, kind in enumerate(("compacting", "archiving")):
        took_s = sum(times[stage] for times in compactions_s[: generations + 1])
        shares[kind] = took_s * seconds / compacted_s if compacted_s else math.inf
    return {
        "headrooms": {kind: round(seconds / max(cpu_s, 1e-6), 2) for kind, cpu_s in shares.items()},
        "rounds_behind": traffic.rounds - decided,
        "cores": {"keepers": len(keepers_cores), "writers": len(writers_cores), "apart": apart},
        "compactor_cores": round(compactor_cpu_s / seconds, 2),
        "compactor_peak_gb": round(compactor_peak_gb, 2),
        "compaction_behind_s": round(seconds - compacted_s, 1),
        "feeders_joined_s": round(joined_s, 1),
        "writers_late_s": round(max(late_s for _, late_s, _ in writers), 2),
        "durable_after_s": round(max(at for _, _, at in writers) - opens_at.value - seconds, 2),
        "etcd_mb": round(etcd_mb),
    }


def tally(directory: Path) -> Counter[int]:
    """The weight of what the ledger says was held at each hop, and used."""
    found = Counter()
    for judged in headrace.Ledger.open(directory).judged():
        claims = judged.claims
        weights = weigh(claims.ranks[claims.put], claims.lo.astype(np.int64), claims.hi.astype(np.int64))
        kinds = np.where(claims.what == says.USED, RECEIPTS, claims.hop)
        found += Counter({kind: int(weights[kinds == kind].sum()) for kind in np.unique(kinds).tolist()})
    return found


def expect(traffic: Traffic, number: int) -> Counter[int]:
    rank, lo, hi, intake, keeper = traffic.blocks(number)
    weights, stays = weigh(rank, lo, hi), intake == keeper
    offered = weigh(np.arange(traffic.ranks), 0, PUT_SAMPLES) * (number % ROUNDS_A_STEP == 0)
    by_hop = offered.sum(), weights.sum() + weights[stays].sum(), 2 * weights[~stays].sum(), weights.sum()
    return Counter(dict(enumerate(map(int, by_hop))))


def read_back(run: Run, traffic: Traffic) -> dict[str, Any]:
    expected = sum((expect(traffic, number) for number in range(traffic.rounds)), Counter())
    source = Source.with_records(run)
    archive, run_s = source.archive(), traffic.rounds * STEP_S / ROUNDS_A_STEP
    nbytes = sum(file.nbytes for file, _ in source.stream()) + (
        archive.manifest.segment_bytes if archive else 0
    )
    exact = lasting.in_fresh_process(tally, run.directory) == expected
    return {"segments_gb_h": round(nbytes / 1e9 * 3600 / run_s, 3), "exact": exact}


def measure_rate(directory: Path, options: argparse.Namespace) -> dict[str, Any]:
    round_s = STEP_S / ROUNDS_A_STEP
    traffic = Traffic(
        options.feeders, options.feeders // 8, round(options.seconds / round_s), round_s / options.speed
    )
    directory.mkdir()
    with free_keepers(KEEPERS) as keepers:
        create_run(
            directory, {"run": {"keepers": keepers}, "ledger": {"compact_after_mb": options.compact_after_mb}}
        )
        figures = play(run := Run.open(directory), traffic) | read_back(run, traffic)
    shutil.rmtree(directory)
    busiest = min(figures["headrooms"], key=figures["headrooms"].get)
    return {
        "headroom": figures["headrooms"][busiest],
        "busiest": busiest,
        "ranks": traffic.ranks,
        "samples_s": round(traffic.ranks * PUT_SAMPLES / STEP_S * options.speed),
        "block_samples": traffic.block,
        **figures,
    }


def measure_lasting(directory: Path, options: argparse.Namespace) -> dict[str, Any]:
    short, long = (
        lasting.measure(directory, options.feeders, steps, options.compact_after_mb, export)
        for steps, export in zip(options.steps, (True, False), strict=True)
    )
    return {
        **{key: long[key] for key in ("audit_speed", "audit_peak_gb", "restart_read_mb", "shrunk_gb_h")},
        "audit_peak_ratio": round(long["audit_peak_gb"] / short["audit_peak_gb"], 2),
        "bytes_on_disk_an_hour": round(long["archive_gb"] * 1e9 * 3600 / long["run_s"]),
        "fate_s": max(long["fates_s"] + long["fates_after_a_day_s"]),
        "short": short,
        "long": long,
    }


def main(argv: list[str]) -> dict[str, Any]:
    parser = argparse.ArgumentParser("python -m benchmarks ledger", description=__doc__)
    parser.add_argument("--feeders", type=int, default=4096, help="with 8 ranks each, and 8 for each stager")
    parser.add_argument("--seconds", type=float, default=2 * STEP_S, help="of the simulation's time")
    parser.add_argument("--speed", type=float, default=1.0, help="play it this much faster")
    parser.add_argument("--under", type=Path, default=ROOT / "runs", metavar="DIR", help="on a real disk")
    parser.add_argument(
        "--steps", type=int, nargs=2, default=(3, 30), help="of 20 s, in the two that are built"
    )
    parser.add_argument("--compact-after-mb", type=float, default=LedgerSettings().compact_after_mb)
    parser.add_argument("--only", choices=("rate", "lasting"))
    options = parser.parse_args(argv)
    options.under.mkdir(parents=True, exist_ok=True)
    figures = {}
    with tempfile.TemporaryDirectory(prefix="ledger-", dir=options.under) as name:
        for part, measure in {"rate": measure_rate, "lasting": measure_lasting}.items():
            if options.only in (None, part):
                figures |= measure(Path(name) / part, options)
    return figures
