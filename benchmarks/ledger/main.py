"""Accounting alone at the target's rate: 32,768 ranks on 4,096 feeders, 512 stagers, 4.6 M samples a second.

Real diaries write a row for every hop of every block, and a receipt for every round, four rounds a second.
Three real keepers file them, on their disks and in etcd. Headroom is 1 over the share of a core that a
process needs; for the decisions, which come one at a time, over the share of the time that one is under way.
At the end, every row and receipt is read back from the segments and compared with what was written.
"""

import argparse
import multiprocessing
import os
import queue
import shutil
import tempfile
import time
from collections import Counter, defaultdict
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import psutil

from benchmarks.harness.drive import ROOT
from benchmarks.ledger.writers import (
    LOT_SAMPLES,
    RECEIPTS,
    ROUNDS_A_STEP,
    STEP_S,
    Traffic,
    Writers,
    as_bundle,
    weigh,
)
from benchmarks.topology.roles import die_with_parent
from benchmarks.topology.site import cpu_s, live_status
from headrace.core import records
from headrace.core.host import Link, Receiver, new_id
from headrace.core.messages import Message, Pages
from headrace.keeper.disk import FileDisk, list_files
from headrace.keeper.etcd.gateway import Gateway
from headrace.keeper.etcd.member import Member
from headrace.keeper.keeper import Keeper
from headrace.keeper.service import MAX_LINKS
from headrace.launch.ports import free_keepers
from headrace.launch.rundir import create_run
from headrace.ledger.fold import Fold
from headrace.wire.host import RealHost
from headrace.wire.logs import start_logging
from headrace.wire.run import Run

KEEPERS, WRITERS = 3, 16
PATIENCE_S = 20.0
FORK = multiprocessing.get_context("fork")


class Clerk(Receiver):
    """Stands where the rounds would: it files the stagers' pages, and decides each round once it is whole."""

    def __init__(self, host: RealHost, keeper: Keeper, stagers: int, busy_s: Any, versions: Any) -> None:
        self._host, self._keeper, self._stagers = host, keeper, stagers
        self._busy_s, self._versions = busy_s, versions  # shared with the driver
        self._rounds: defaultdict[int, list[records.Bundle]] = defaultdict(list)
        self._next, self._deciding = 0, False
        self._links: dict[int, Link] = {}
        self._confirmed: Counter[int] = Counter()
        self._confirm()

    def on_message(self, link: Link, message: Message, payload: np.ndarray) -> None:
        if self._keeper.term is None:
            return
        scribe = self._keeper.term.scribe
        if message.writer not in self._links:
            self._links[message.writer] = link
            scribe.enter(records.Joined(message.writer, "stager", "node"))
        if (page := message.pages[0]).number > 0:
            scribe.file_pages(message.writer, message.durable, message.pages)
        else:
            self._rounds[-page.number].append(as_bundle(page, new_id(self._host.random)))
            self._decide()

    def _decide(self) -> None:
        def decided() -> None:
            self._busy_s.value += self._host.now() - began
            self._versions.value, self._deciding = self._next, False
            self._decide()

        if self._deciding or len(self._rounds[self._next]) < self._stagers:
            return
        bundles, began = self._rounds.pop(self._next), self._host.now()
        self._next, self._deciding = self._next + 1, True
        decision = records.Decision(self._next, 1 << 60, self._next, 1 << 61, 1, 0.5)
        self._keeper.term.scribe.decide(records.Version(decision, bundles, self._host.wall()), 0, decided)

    def _confirm(self) -> None:
        self._host.after(0.25, self._confirm)
        if self._keeper.term and (published := self._keeper.term.scribe.published):
            for writer, link in self._links.items():
                if (durable := published.pages.get(writer, 0)) > self._confirmed[writer]:
                    self._confirmed[writer] = durable
                    link.send(Pages(writer, durable, []))


def keep(run: Run, index: int, traffic: Traffic, busy_s: Any, versions: Any) -> None:
    """As the keeper's service, with a door for the clerk."""
    die_with_parent()
    start_logging("keeper", f"keeper-{index}")
    host, member = RealHost(run), Member(run, index)
    disk = FileDisk(run.keeper_directory(index), host)
    keeper = Keeper(host, Gateway(run, index, host), disk, run.config, index, False, host.stop)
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
            writers.send_pages()
            return host.after(0.1, partial(settle, cpu_before_s, True))
        results.put((writers.cpu_s, writers.late_s, host.now()))

    wait()
    host.run()


def _await(what: str, condition: Any, run: Run) -> dict[str, Any]:
    give_up_at = time.monotonic() + PATIENCE_S
    while not ((status := live_status(run.directory)) and condition(status)):
        if time.monotonic() > give_up_at:
            raise TimeoutError(f"gave up waiting for {what}")
        time.sleep(0.25)
    return status


def play(run: Run, traffic: Traffic) -> dict[str, Any]:
    """Each kind of process's share of a core, and whether the keepers kept up."""
    busy_s, versions, opens_at, results = (
        FORK.RawValue("d"),
        FORK.RawValue("q"),
        FORK.RawValue("d"),
        FORK.Queue(),
    )
    seconds = traffic.rounds * traffic.round_s

    def start(target: Any, *arguments: Any) -> psutil.Process:
        process = FORK.Process(target=target, args=arguments)
        process.start()
        processes.callback(process.join)
        processes.callback(process.kill)
        return psutil.Process(process.pid)

    with ExitStack() as processes:
        keepers = [start(keep, run, index, traffic, busy_s, versions) for index in range(KEEPERS)]
        first = _await("a keeper", lambda status: True, run)
        for share in range(WRITERS):
            start(write, run, traffic, share, first["keeper"], opens_at, results)
        _await("the feeders", lambda status: status["feeders"] == traffic.feeders, run)
        opens_at.value = time.monotonic() + 0.5
        time.sleep(0.5)
        etcds = [keeper.children()[0] for keeper in keepers]
        before = [cpu_s(process.pid) for process in keepers + etcds]
        time.sleep(seconds)
        spent = [
            cpu_s(process.pid) - earlier for process, earlier in zip(keepers + etcds, before, strict=True)
        ]
        decided, deciding_s = versions.value, busy_s.value
        etcd_mb = max(etcd.memory_info().rss for etcd in etcds) / 1e6
        try:
            writers = [results.get(timeout=PATIENCE_S) for _ in range(WRITERS)]
            _await("the last version", lambda status: status["version"] == traffic.rounds, run)
            time.sleep(2.5)  # for the segment that archives it
        except (TimeoutError, queue.Empty):
            print(f"The keepers fell behind: {decided} of {traffic.rounds} rounds in time.")
            return {"headrooms": {"decisions": round(decided / traffic.rounds, 2)}, "active": first["keeper"]}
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
    return {
        "headrooms": {kind: round(seconds / max(cpu_s, 1e-6), 2) for kind, cpu_s in shares.items()},
        "rounds_behind": traffic.rounds - decided,
        "writers_late_s": round(max(late_s for _, late_s, _ in writers), 2),
        "durable_after_s": round(max(at for _, _, at in writers) - opens_at.value - seconds, 2),
        "etcd_mb": round(etcd_mb),
        "active": first["keeper"],
    }


def tally(path: Path) -> Counter[int]:
    """The weight of what a segment says was held at each hop, and used."""
    found, receipts = Counter(), []
    for entry in msgspec.msgpack.decode(path.read_bytes(), type=records.Segment).entries:
        if isinstance(entry, records.Page):
            for row in records.unpack_rows(entry.rows):
                if isinstance(row, records.Held):
                    found[row.hop] += weigh(row.span.lot.rank, row.span.lo, row.span.hi)
        elif isinstance(entry, records.Version):
            receipts += [bundle.receipt for bundle in entry.bundles if bundle.receipt]
        elif isinstance(entry, records.Receipts):
            receipts += entry.by_bundle.values()
    for span in (span for receipt in receipts for span in records.unpack_spans(receipt)):
        found[RECEIPTS] += weigh(span.lot.rank, span.lo, span.hi)
    return found


def expect(traffic: Traffic, number: int) -> Counter[int]:
    rank, lo, hi, intake, keeper = traffic.blocks(number)
    weights, stays = weigh(rank, lo, hi), intake == keeper
    offered = weigh(np.arange(traffic.ranks), 0, LOT_SAMPLES) * (number % ROUNDS_A_STEP == 0)
    by_hop = offered.sum(), weights.sum() + weights[stays].sum(), 2 * weights[~stays].sum(), weights.sum()
    return Counter(dict(enumerate(map(int, by_hop))))


def read_back(directory: Path, traffic: Traffic) -> dict[str, Any]:
    paths = [directory / file.kind / file.name for file in list_files(directory, "segment")]
    with FORK.Pool(min(WRITERS, len(os.sched_getaffinity(0)))) as pool:
        found = sum(pool.map(tally, paths, chunksize=1), Counter())
        expected = sum(pool.map(partial(expect, traffic), range(traffic.rounds)), Counter())
    nbytes, largest = sum(path.stat().st_size for path in paths), max(paths, key=lambda p: p.stat().st_size)
    began = time.process_time()
    Fold().add(msgspec.msgpack.decode(largest.read_bytes(), type=records.Segment))
    reading_s = (time.process_time() - began) * nbytes / largest.stat().st_size
    run_s = traffic.rounds * STEP_S / ROUNDS_A_STEP
    return {
        "bytes_on_disk_an_hour": round(nbytes * 3600 / run_s),
        "reading_cpu_s_a_second": round(reading_s / run_s, 2),
        "exact": found == expected,
    }


def main(argv: list[str]) -> dict[str, Any]:
    parser = argparse.ArgumentParser("python -m benchmarks ledger", description=__doc__)
    parser.add_argument("--feeders", type=int, default=4096, help="with 8 ranks each, and 8 for each stager")
    parser.add_argument("--seconds", type=float, default=STEP_S, help="of the simulation's time")
    parser.add_argument("--speed", type=float, default=1.0, help="play it this much faster")
    parser.add_argument("--under", type=Path, default=ROOT / "runs", metavar="DIR", help="on a real disk")
    options = parser.parse_args(argv)
    round_s = STEP_S / ROUNDS_A_STEP
    traffic = Traffic(
        options.feeders, options.feeders // 8, round(options.seconds / round_s), round_s / options.speed
    )
    options.under.mkdir(parents=True, exist_ok=True)
    directory = Path(tempfile.mkdtemp(prefix="ledger-", dir=options.under))
    try:
        with free_keepers(KEEPERS) as keepers:
            create_run(directory, {"run": {"keepers": keepers}})
            figures = play(run := Run.open(directory), traffic)
        figures |= read_back(run.keeper_directory(figures.pop("active")), traffic)
    finally:
        shutil.rmtree(directory)
    busiest = min(figures["headrooms"], key=figures["headrooms"].get)
    return {
        "headroom": figures["headrooms"][busiest],
        "busiest": busiest,
        "ranks": traffic.ranks,
        "samples_s": round(traffic.ranks * LOT_SAMPLES / STEP_S * options.speed),
        "block_samples": traffic.block,
        **figures,
    }
