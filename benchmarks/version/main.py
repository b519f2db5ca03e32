"""What a version costs a stager, in the shape of a grid of 448, on one machine.

Real processes run `full-1m.toml` without its faults. Rows are as long as in the large grid, the model is cut
as there, and heartbeats are as rare. So a stager has the same slices and row-mates, and a shorter column.
The `flood` is the time from 4 to 22 s, which has the backlog of the first steps. It is `steady` after 34 s.

A third of the stagers give their processor time and messages by lane, and the rest give the totals. All are
means for one stager and one version. On loopback a sender also pays for the receiver's TCP. The run is judged
against the promises. It needs ten free cores and 45 GB.
"""

import argparse
import json
import shutil
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean
from typing import Any

from benchmarks.harness import figures
from benchmarks.harness.drive import Setting, add_directory_options, new_directory, run_workload
from benchmarks.harness.workload import MB, WORKLOADS, Workload, changed, load_workload, parse_options
from benchmarks.version.shape import row_width
from check.judge.measured import failures

PHASES_S = {"flood": (4.0, 22.0), "steady": (34.0, float("inf"))}
FEEDERS_A_STAGER = 4
DRAIN_S = 1.0


@dataclass
class Shaped(Setting):
    directory: Path
    like: int

    def place(self, name: str, argv: list[str]) -> list[str]:
        if name.startswith(("rank-", "trainer-")):
            return argv
        at = argv.index("-m") + 1
        return [*argv[:at], "benchmarks.version.roles", str(self.directory), name, str(self.like), *argv[at:]]


def sized(options: argparse.Namespace) -> Workload:
    feeders = FEEDERS_A_STAGER * options.stagers
    sizes = {
        "seconds": options.seconds,
        "faults": [],
        "simulation": {"ranks": feeders, "feeders": feeders, "pool_kb": 512},
        "training": {"trainers": options.stagers, "stagers": options.stagers, "checkpoint_every_s": 3600},
        "settings": {"run": {"lost_after_s": 30.0}, "staging": {"group_size": row_width(options.like)}},
    }
    return changed(changed(load_workload(WORKLOADS / "full-1m.toml"), sizes), parse_options(options.set))


def means(directory: Path, since: float, until: float) -> dict[str, float]:
    """For one stager and one version. There are none if no stager saw two versions in that time."""
    rates = defaultdict(list)
    for path in directory.glob("*.readings"):
        lines = [line for line in map(json.loads, path.read_text().splitlines()) if since <= line[0] <= until]
        if len(lines) > 1:
            (_, base, first), (_, version, last) = lines[0], lines[-1]
            for key, count in last.items():
                rates[key].append((count - first.get(key, 0)) / (version - base))
    return {key: round(fmean(each), 1) for key, each in sorted(rates.items())}


def main(argv: list[str]) -> dict[str, Any]:
    parser = argparse.ArgumentParser("python -m benchmarks version", description=__doc__)
    parser.add_argument("--stagers", type=int, default=30)
    parser.add_argument("--like", type=int, default=448, help="the stagers of the grid whose shape is forced")
    parser.add_argument("--seconds", type=float, default=54.0, help="22 gives the flood alone")
    parser.add_argument("--set", nargs="+", default=[], metavar="KEY=VALUE", help="such as training.layers=8")
    add_directory_options(parser)
    options = parser.parse_args(argv)

    workload, directory = sized(options), new_directory("version", options.under)
    evidence = run_workload(workload, directory, drain_s=DRAIN_S, setting=Shaped(directory, options.like))
    failed, opens_at = failures(evidence), evidence.opens_at
    result: dict[str, Any] = {
        phase: means(directory, opens_at + since_s, min(opens_at + until_s, evidence.closes_at))
        for phase, (since_s, until_s) in PHASES_S.items()
    }
    result |= {
        "goodput_mb_s": round(figures.goodput_bytes_s(evidence) / MB, 1),
        "counted": round(figures.participation(evidence), 3),
        "bias_by_rank": figures.selection_bias(evidence)["rank"],
        "max_sockets": max(figures.peak_sockets(evidence).values()),
        "cpu_s": figures.cpu_s(evidence),
        "failures": failed,
    }
    if not failed and not options.keep:
        shutil.rmtree(directory)
    return result
