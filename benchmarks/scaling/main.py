"""Weak scaling on separate machines that share no file system, beside Gloo's all-reduce.

Start `machine` once on every machine, by whatever means, with the same HEADRACE_SECRET, sizes and --start.
Each leaves one small archive. Once nothing else is being timed, have `claims` read the keepers' ledgers into
theirs. Collect the archives in one directory, and `judge` it. A run has one `keeper`
machine for each address, and as many `training` and `simulation` machines as its nodes and feeders fill.
`gloo`, on each training machine, leaves a file that `judge` reads too. The machines' clocks should agree
within a few tens of milliseconds.

Before the run, and before any link is spoilt on purpose, run `links` on each training machine. With its files
`judge` gives `ideal_share`, and with --small it gives `ratio_to_8`: see yardstick.py. `table` then shows
where the time went.

With `--system peer`, the same machines run ADIOS2 SST into DDP instead. That needs a layered workload. Each
simulation machine then feeds only its own *cohort* of trainers: the first feeds the first few, and so on.
`compare` judges a run of each system, and gives their ratio.
"""

import argparse
import json
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from benchmarks.harness.workload import WORKLOADS, Workload, load_workload, parse_options
from benchmarks.scaling.links import measure_link
from benchmarks.scaling.machine import ROLES, add_claims, address, run_machine


def sized(options: argparse.Namespace) -> Workload:
    workload = load_workload(options.workload)
    feeders = workload.simulation.feeders // workload.training.trainers * options.trainers
    trainer_options = workload.training.trainer_options | parse_options(options.trainer_options)
    if any((fault.action, fault.role) != ("pause", "node") for fault in workload.faults):
        raise SystemExit("Give a workload whose only faults are pauses of nodes.")
    if options.system == "peer" and not workload.training.layers:
        raise SystemExit("Give the peer a layered workload.")
    if options.system == "peer" and options.trainers % -(-feeders // options.feeders_a_machine):
        raise SystemExit("Give the peer as many trainers for each simulation machine.")
    if options.system == "peer" and options.nodes_a_machine > 1:
        raise SystemExit("Give the peer a machine for each trainer.")
    return replace(
        workload,
        faults=() if options.no_faults else workload.faults,
        peer=replace(workload.peer, gloo=replace(workload.peer.gloo, **parse_options(options.gloo))),
        seconds=options.seconds or workload.seconds,
        keepers=len(options.keepers),
        simulation=replace(workload.simulation, ranks=feeders, feeders=feeders),
        training=replace(
            workload.training,
            trainers=options.trainers,
            stagers=options.trainers,
            parameters=options.parameters or workload.training.parameters,
            trainer_options=trainer_options,
        ),
    )


def parse(argv: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser("python -m benchmarks scaling", description=__doc__)
    verbs = parser.add_subparsers(dest="verb", required=True)
    machine = verbs.add_parser("machine", help="play one machine's part in a run")
    claims = verbs.add_parser("claims", help="add what a keeper's ledger says to that keeper's archive")
    claims.add_argument("--directory", type=Path, required=True, help="the one that its `machine` worked in")
    gloo = verbs.add_parser("gloo", help="play one machine's part in Gloo's all-reduce")
    links = verbs.add_parser("links", help="play one machine's part in measuring the links")
    judge = verbs.add_parser("judge", help="check a run's collected records, and give its figures")
    table = verbs.add_parser("table", help="show where the time went, with a column for each run")
    table.add_argument("results", type=Path, nargs="+", help="files with the last line that `judge` printed")
    compare = verbs.add_parser("compare", help="judge a run of Headrace and one of the peer")
    compare.add_argument("ours", type=Path, help="the directory of Headrace's records")
    compare.add_argument("peer", type=Path, help="the directory of the peer's records")
    for verb in (machine, claims, gloo, links, judge):
        verb.add_argument("records", type=Path, help="the directory of records")
    for verb in (machine, claims, gloo, links):
        verb.add_argument("--index", type=int, required=True, help="among the machines of its role, from 0")
    for verb in (machine, gloo):
        verb.add_argument("--trainers", type=int, required=True)
        verb.add_argument("--workload", type=Path, default=WORKLOADS / "scaling.toml", metavar="FILE")
    machine.add_argument("--role", choices=ROLES, required=True)
    machine.add_argument("--nodes-a-machine", type=int, default=1, help="stagers, each with its trainer")
    machine.add_argument("--feeders-a-machine", type=int, default=32, help="each with its rank")
    machine.add_argument("--parameters", type=int, help="another size of model")
    machine.add_argument("--kill-leader-at-s", type=float, help="from the window's opening")
    machine.add_argument("--kill-row-at-s", type=float, help="likewise: one row's stagers and trainers")
    machine.add_argument("--untraced", action="store_true", help="keep no logbooks, and so make no table")
    machine.add_argument(
        "--keepers", type=lambda text: text.split(","), required=True, metavar="HOST:PORT,..."
    )
    machine.add_argument("--start", type=float, required=True, help="the Unix time at which the window opens")
    machine.add_argument("--directory", type=Path, required=True, help="a new one, to work in")
    machine.add_argument("--host", help="the address by which the others reach this machine")
    machine.add_argument("--seconds", type=float, help="another length of window, for a quick look")
    machine.add_argument("--no-faults", action="store_true", help="leave out the workload's pauses")
    machine.add_argument("--system", choices=("headrace", "peer"), default="headrace")
    machine.add_argument(
        "--meet", metavar="HOST:PORT", help="for the peer: a free port on training machine 0"
    )
    machine.add_argument(
        "--relay",
        type=address,
        metavar="HOST:PORT",
        help="for the peer: a free port on this cohort's simulation machine",
    )
    for flag, meaning in {
        "--trainer-options": "more arguments for a layered workload's Trainer, with values as in TOML",
        "--gloo": "the peer's settings for DDP, such as bucket_mb=8 links=2",
        "--sst": "the peer's settings for SST",
    }.items():
        machine.add_argument(flag, nargs="+", default=[], metavar="KEY=VALUE", help=meaning)
    gloo.add_argument("--meet", required=True, metavar="HOST:PORT", help="a free port on machine 0")
    links.add_argument(
        "--machines",
        type=lambda text: list(map(address, text.split(","))),
        required=True,
        metavar="HOST:PORT,...",
        help="a free port on each training machine, by index",
    )
    links.add_argument("--start", type=float, required=True, help="the Unix time at which all begin to count")
    links.add_argument("--seconds", type=float, default=10.0)
    judge.add_argument(
        "--small", type=Path, nargs="+", default=[], metavar="DIR", help="records of calm runs of 8 trainers"
    )
    judge.add_argument("--destroyed", type=int, default=0, help="trainer nodes that left no records")
    judge.add_argument(
        "--spoilt",
        type=int,
        nargs="+",
        default=[],
        metavar="INDEX",
        help="machines given a bad link on purpose",
    )
    options = parser.parse_args(argv)
    if options.verb == "machine" and options.system == "peer" and not (options.meet and options.relay):
        machine.error("give the peer --meet and --relay")
    if options.verb == "links" and len(options.machines) < 2:
        links.error("give --machines at least two addresses")
    return options


def main(argv: list[str]) -> dict[str, Any]:
    options = parse(argv)
    if options.verb == "machine":
        return run_machine(sized(options), options)
    if options.verb == "claims":
        return add_claims(options)
    if options.verb == "links":
        return measure_link(options)
    # The rest import PyTorch, which simulation machines need not have.
    if options.verb == "gloo":
        from benchmarks.scaling.gloo import all_reduce

        return all_reduce(load_workload(options.workload).training.parameters, options)
    from benchmarks.scaling.judge import compare, judge
    from benchmarks.scaling.table import render

    if options.verb == "table":
        results = {path.stem: json.loads(path.read_text().splitlines()[-1]) for path in options.results}
        print(*render(results), sep="\n")
        return {"runs": list(results)}
    if options.verb == "compare":
        return compare(options.ours, options.peer)
    return judge(options.records, options.destroyed, options.small, options.spoilt)
