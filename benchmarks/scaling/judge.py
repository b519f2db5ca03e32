"""Puts the machines' archives together as one run's evidence, for the goodput harness to judge.

Each machine's times are shifted so that its window opens at 0. A machine that was destroyed took its
notebook with it. The ledger's word for what it used is then held only to the size of its batches, and
none of that counts as goodput.
"""

import dataclasses
import json
import zipfile
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Sequence
from itertools import pairwise
from pathlib import Path
from typing import Any
from zipfile import ZipFile

import msgspec
import numpy as np
from msgspec.structs import replace

from benchmarks.harness import figures
from benchmarks.harness.evidence import Claims, Evidence, Notebooks, gather_ranks, gather_trainers, join
from benchmarks.harness.layered import BACKWARD_SHARE
from benchmarks.harness.workload import MB, Peer, Workload
from benchmarks.scaling import table
from benchmarks.scaling.archive import Machine, read_machines
from benchmarks.scaling.links import read_hardware, read_links
from benchmarks.scaling.yardstick import SMALL_GRID, Exchange, yardstick
from benchmarks.sst.goodput import summarize as summarize_peer
from check.judge.measured import failures
from headrace.ledger.history import VersionInfo

GAPS_LISTED = 5


def read_claims(records: Path) -> Claims:
    """Those of the first keeper that had the whole ledger and the last checkpoint."""
    whole = (path for path in sorted(records.glob("keeper-*.zip")) if zipfile.Path(path, "claims").exists())
    if (path := next(whole, None)) is None:
        raise SystemExit(f"Run `claims` for the keepers in {records}. If it fails, see their archives' logs.")
    with ZipFile(path) as archive, archive.open("claims.npz") as arrays:
        claims = msgspec.msgpack.decode(archive.read("claims")) | dict(np.load(arrays))
    claims["reasons"] = Counter(claims["reasons"])
    claims["incarnations"] = set(map(tuple, claims["incarnations"]))
    claims["versions"] = [VersionInfo(*version) for version in claims["versions"]]
    return Claims(**claims)


def without_the_destroyed(evidence: Evidence, destroyed: int) -> tuple[Evidence, list[str]]:
    """Their contributions are taken out of the claims, and their samples count as settled but not as used."""
    claims, known = evidence.claims, {offer.trainer for offer in evidence.offers}
    room, gone = Counter(), set()
    for version in claims.versions:
        for trainer, _, samples, _ in version.contributions:
            if trainer not in known:
                gone.add(trainer)
                room[version.version] += samples
    theirs = ~np.isin(claims.used, join(offer.fresh_keys for offer in evidence.offers if offer.version))
    found = [f"{len(gone)} trainers in the ledger left no notebook"] if len(gone) > destroyed else []
    if excess := Counter(claims.used_in[theirs].tolist()) - room:
        found.append(f"{excess.total()} samples are marked used, but no trainer can have applied them")
    claims = dataclasses.replace(
        claims,
        versions=[
            v._replace(contributions=[c for c in v.contributions if c[0] in known]) for v in claims.versions
        ],
        used=claims.used[~theirs],
        used_in=claims.used_in[~theirs],
        dropped=join([claims.dropped, claims.used[theirs]]),
    )
    return dataclasses.replace(evidence, claims=claims), found


def absences(
    machines: dict[str, list[Machine]], workload: Workload, destroyed: int, with_keepers: bool = True
) -> Iterator[str]:
    started = Counter(
        name.rpartition("-")[0] for some in machines.values() for m in some for name in m.report.starts
    )
    expected = {
        "keeper": workload.keepers if with_keepers else 0,
        "rank": workload.simulation.ranks,
        "trainer": workload.training.trainers - destroyed,
    }
    for role, count in expected.items():
        if started[role] != count:
            yield f"{started[role]} {role}s left records, not {count}"


def spread(values: Any) -> list[float]:
    """The least, the median and the most."""
    return np.percentile(values, [0, 50, 100]).round(2).tolist() if len(values) else []


def round_figures(evidence: Evidence) -> dict[str, list[float]]:
    """Each on one machine's clock. Whoever offers last waits for nobody, so the least wait is the round's."""
    waits = defaultdict(list)
    for offer in evidence.counted():
        waits[offer.version].append(1000 * (offer.step.ended - offer.step.offered))
    return {
        "least_wait_ms": spread([min(each) for each in waits.values()]),
        "wait_ms": spread([np.median(each) for each in waits.values()]),
        "version_gap_ms": spread(figures.bystander_gaps_ms(evidence)),
    }


def longest_gaps(evidence: Evidence, machines: list[Machine]) -> list[dict[str, float]]:
    """Each with what the machines did meanwhile: the longest stall of a core, and TCP's timeouts."""
    seen = [machine.interference for machine in machines]
    stalls, timeouts = [s for own in seen for s in own.stalls], [t for own in seen for t in own.timeouts]
    gaps = sorted(pairwise(figures.version_times(evidence).tolist()), key=lambda gap: gap[0] - gap[1])
    return [
        {
            "at_s": round(began, 1),
            "ms": round(1000 * (ended - began)),
            "stall_ms": round(1000 * max((b - a for a, b in stalls if a < ended and b > began), default=0)),
            "tcp_timeouts": sum(a < ended and b > began for a, b in timeouts),
        }
        for began, ended in gaps[:GAPS_LISTED]
    ]


def version_time_s(times: Sequence[float], closes_at: float) -> float:
    return float(max(np.diff(times).mean(), (closes_at - times[0]) / len(times)))


def pace(evidence: Evidence) -> dict[str, float]:
    """From the window's first version on. A cut batch counts in part, and a last standstill counts."""
    times, training = figures.version_times(evidence), evidence.workload.training
    if len(times) < 2:
        return {"share": 0.0}
    version_s = version_time_s(times, evidence.closes_at)
    samples = Counter()
    for offer in evidence.counted():
        samples[offer.version] += offer.size
    counted = samples.total() / max(1, len(samples)) / training.batch / training.trainers
    return {
        "version_ms": round(1000 * float(version_s), 1),
        "counted": round(counted, 3),
        "share": round(counted * training.compute_ms / 1000 / float(version_s), 3),
    }


def exchange_of(workload: Workload, nodes_a_link: int = 1) -> Exchange:
    training = workload.training
    return Exchange(
        training.parameters, training.compute_ms / 1000, training.layers or 1, BACKWARD_SHARE, nodes_a_link
    )


def small_share(records: Path, like: Workload) -> float:
    result, workload = judge(records, 0), common_workload(records)
    is_alike = (exchange_of(workload), workload.training.batch) == (exchange_of(like), like.training.batch)
    is_calm = not (workload.faults or result["killed"] or result["late"] or result["failures"])
    if not (result["trainers"] == SMALL_GRID and is_alike and is_calm and result["yardstick"]["share"]):
        raise SystemExit(
            f"Give --small a sound run of the same workload, with 8 trainers and --no-faults: not {records}."
        )
    return result["yardstick"]["share"]


def yardstick_figures(
    evidence: Evidence, records: Path, training: list[Machine], small: Sequence[Path]
) -> dict[str, Any]:
    workload, links, ours = evidence.workload, read_links(records), pace(evidence)
    nodes_a_link = max(sum(name.startswith("trainer-") for name in m.report.starts) for m in training)
    if links and len(links) != (wanted := -(-workload.training.trainers // nodes_a_link)):
        raise SystemExit(
            f"Run `links` on each of the {wanted} training machines: {records} has {len(links)} of its files."
        )
    small_shares = [small_share(each, workload) for each in small]
    compared = yardstick(exchange_of(workload, nodes_a_link), ours["share"], links, small_shares)
    return (
        ours | compared | {"links_mb_s": spread([rate / MB for rate in links]), "small_shares": small_shares}
    )


def gloo_figures(records: Path) -> dict[str, Any] | None:
    if not (parts := [json.loads(path.read_text()) for path in records.glob("gloo-*.json")]):
        return None
    waits = np.array([part["waits_ms"] for part in parts])
    return {
        "right": all(part["right"] and part["trainers"] == len(parts) for part in parts),
        "least_wait_ms": spread(waits.min(0)),
        "wait_ms": spread(np.median(waits, 0)),
    }


def machine_figures(machines: list[Machine]) -> dict[str, Any]:
    cores = [machine.cores() for machine in machines]
    return {
        "memory_mb": spread([max(sweep.memory.total() for sweep in m.sweeps) / MB for m in machines]),
        "cores": {role: spread([each.get(role, 0) for each in cores]) for role in cores[0]},
    }


def paused(machines: list[Machine]) -> list[list[Any]]:
    strikes = sorted((s for machine in machines for s in machine.strikes()), key=lambda strike: strike.began)
    return [[s.names[0], round(s.began, 1), round(s.ended, 1)] for s in strikes]


def peers_pace(workload: Workload, notebooks: Notebooks, links: list[float]) -> dict[str, Any]:
    """As `pace`. DDP counts every gradient."""
    ended = defaultdict(list)
    for offer in (offer for trainer in gather_trainers(notebooks) for offer in trainer.offers if offer.step):
        ended[offer.version].append(offer.step.ended)
    times = sorted(at for at in map(min, ended.values()) if at <= workload.seconds)
    if len(times) < 2:
        return {"share": 0.0}
    version_s = version_time_s(times, workload.seconds)
    share = workload.training.compute_ms / 1000 / version_s
    ours = {
        "version_ms": round(1000 * version_s, 1),
        "median_ms": round(1000 * float(np.median(np.diff(times)))),
    }
    return ours | {"share": round(share, 3)} | yardstick(exchange_of(workload), share, links, [])


def judge_peer(
    records: Path, machines: dict[str, list[Machine]], workload: Workload, notebooks: Notebooks
) -> dict[str, Any]:
    everyone = machines["simulation"] + machines["training"]
    failed = [*absences(machines, workload, 0, with_keepers=False), *(m.report.error for m in everyone)]
    sweeps = [sweep for machine in everyone for sweep in machine.sweeps]
    return summarize_peer(workload, notebooks, 0.0, sweeps, list(filter(None, failed))) | {
        "yardstick": peers_pace(workload, notebooks, read_links(records)),
        "machines": {role: machine_figures(machines[role]) for role in ("simulation", "training")},
        "paused": paused(machines["training"]),
        "late": sorted(name for machine in everyone for name in machine.report.late),
    }


def common_workload(records: Path) -> Workload:
    """A run's workload, less the settings that belong to one of the two systems."""
    workload = Machine(records / "simulation-0.zip").workload
    return replace(
        workload, training=replace(workload.training, trainer_options={}), settings={}, peer=Peer()
    )


def compare(our_records: Path, peer_records: Path) -> dict[str, Any]:
    """There is no ratio if either run went wrong, or had not set itself up when its window opened."""
    ours, theirs = judge(our_records, 0), judge(peer_records, 0)
    failed = [f"Headrace: {text}" for text in ours["failures"]]
    failed += [f"the peer: {text}" for text in theirs["failures"]]
    if ours["late"] or theirs["late"] or ours["joined_at_opening"]["trainers"] != ours["trainers"]:
        failed.append("not every process had joined when the window opened: give a later --start")
    if common_workload(our_records) != common_workload(peer_records):
        failed.append("the two runs had different workloads")
    sound = theirs["goodput_mb_s"] > 0 and not failed
    ratio = round(ours["goodput_mb_s"] / theirs["goodput_mb_s"], 3) if sound else None
    return {"peer_ratio": ratio, "failures": failed, "ours": ours, "peer": theirs}


def judge(
    records: Path, destroyed: int, small: Sequence[Path] = (), spoilt: Collection[int] = ()
) -> dict[str, Any]:
    machines = read_machines(records)
    everyone = [machine for some in machines.values() for machine in some]
    workload, notebooks = everyone[0].workload, [book for machine in everyone for book in machine.notebooks]
    if everyone[0].report.system == "peer":
        return judge_peer(records, machines, workload, notebooks)
    evidence = Evidence(
        workload=workload,
        opens_at=0.0,
        error=next((machine.report.error for machine in everyone if machine.report.error), ""),
        ranks=gather_ranks(notebooks),
        trainers=gather_trainers(notebooks),
        strikes=[
            strike for machine in machines["training"] + machines["keeper"] for strike in machine.strikes()
        ],
        sweeps=[sweep for machine in everyone for sweep in machine.sweeps],
        pss_bytes=0,
        starts={name: count for machine in everyone for name, count in machine.report.starts.items()},
        claims=read_claims(records),
    )
    failed = list(absences(machines, workload, destroyed))
    if destroyed:
        evidence, found = without_the_destroyed(evidence, destroyed)
        failed += found
    failed += failures(evidence)

    diagnostics = figures.diagnostics(evidence)
    for label, value in diagnostics.items():
        if not label.startswith(("memory", "PSS", "CPU")):  # those take all the sweeps for one machine's
            print(f"{label:28}{value}")
    statuses = [status for machine in machines["keeper"] for status in machine.report.statuses]
    at_opening = max((s for s in statuses if s["at_s"] <= 0), key=lambda s: s["at_s"], default={})
    goodput, offered = figures.goodput_bytes_s(evidence), figures.offered_bytes_s(evidence)
    raw_ms, own_ms = figures.blocks_ms(evidence)
    return {
        "trainers": workload.training.trainers,
        "goodput_mb_s": round(goodput / MB, 2),
        "versions": len(figures.version_times(evidence)),
        "goodput_mb_s_a_trainer": round(goodput / MB / workload.training.trainers, 3),
        "goodput_share": round(goodput / min(offered, workload.capacity_bytes_s), 4),
        "yardstick": yardstick_figures(evidence, records, machines["training"], small),
        "drop_rate": round(1 - goodput / offered, 4),  # of the window: what was not used by its end
        "participation": round(figures.participation(evidence), 3),
        "selection_bias": figures.selection_bias(evidence)["rank"],
        **round_figures(evidence),
        "max_version_gap_ms": round(float(figures.version_gaps_ms(evidence).max()), 1),
        "longest_gaps": longest_gaps(evidence, machines["training"] + machines["keeper"]),
        "max_block_ms": round(float(own_ms.max()), 1),
        "max_block_raw_ms": round(float(raw_ms.max()), 1),
        "sockets": dict(figures.peak_sockets(evidence)),
        "machines": {role: machine_figures(some) for role, some in machines.items()},
        "joined_at_opening": {role: at_opening.get(role) for role in ("trainers", "feeders")},
        "goodput_mb_s_over_time": diagnostics["goodput over time, MB/s"],
        "samples": diagnostics["samples"],
        "dropped": diagnostics["dropped"],
        "paused": paused(machines["training"]),
        "late": sorted(name for machine in everyone for name in machine.report.late),
        "killed": [[s.names[0], round(s.began, 1)] for s in evidence.strikes if s.action == "kill"],
        "destroyed": destroyed,
        "restarts": evidence.restarts(),
        "time": table.measure(machines, evidence, read_hardware(records), spoilt),
        "gloo": gloo_figures(records),
        "promises_held": not failed,
        "failures": failed,
    }
