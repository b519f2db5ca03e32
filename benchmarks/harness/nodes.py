"""Gives each node of a workload a network namespace. A node is named after its keeper, stager or feeder."""

import subprocess
import sys

from msgspec.structs import replace

from benchmarks.harness.drive import ROOT
from benchmarks.harness.workload import Workload
from check.cluster.site import PRIVATE, Site, works

KEEPER_PORT = 7400


def refusal() -> str:
    """Why this machine cannot. Empty if it can."""
    cap = "tc qdisc add dev veth0 root tbf rate 1mbit burst 128kb limit 1mb"
    permitted = works(*PRIVATE, "sh", "-c", f"nft list tables && ip link add type veth && {cap}")
    return "" if permitted else "network namespaces with capped links are not permitted here"


def run_privately(module: str, *arguments: str) -> int:
    """Run a module where it may make a `Site`, and return its exit code."""
    # The shell is the namespace's first process, and reaps its orphans.
    inner = ["sh", "-c", '"$@"; exit $?', "sh", sys.executable, "-m", module, *arguments]
    return subprocess.run(["setpriv", "--pdeathsig", "KILL", *PRIVATE, *inner], cwd=ROOT).returncode


def names(workload: Workload) -> list[str]:
    counts = {
        "keeper": workload.keepers,
        "stager": workload.training.stagers,
        "feeder": workload.simulation.feeders,
    }
    return [f"{role}-{number}" for role, count in counts.items() for number in range(count)]


def node_of(process: str, workload: Workload) -> str:
    role, _, number = process.partition("-")
    if role == "rank":
        return f"feeder-{int(number) * workload.simulation.feeders // workload.simulation.ranks}"
    if role == "trainer":
        return f"stager-{int(number) * workload.training.stagers // workload.training.trainers}"
    return process


def with_keepers_at(site: Site, workload: Workload) -> Workload:
    keepers = [f"{site.address(f'keeper-{n}')}:{KEEPER_PORT}" for n in range(workload.keepers)]
    run = workload.settings.get("run", {}) | {"keepers": keepers}
    return replace(workload, settings=workload.settings | {"run": run})
