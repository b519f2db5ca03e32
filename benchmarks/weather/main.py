"""Goodput on thin links, under grey faults and in a large job's weather, against SST into DDP and torchft.

Each node has a network namespace and a capped link, so run it as root. The workloads (weather-*.toml),
the schedules and this way of measuring them are frozen. The cases are:

  thin       25 M parameters at 1 Gbit/s, on Headrace's narrowest wire: thin_ratio, thin_ratio_half
  bad_link   the same in float32 at 10 Gbit/s, with one link at a tenth: bad_link_ratio
  grey       slow, lossy, flapping, throttled and paused nodes and keepers, in turn: worst_grey_share
  fleet      the weather of 2,048 nodes, on 16: fleet_share, fleet_ratio_ddp, fleet_ratio_torchft

Every sample's bytes, every version's mean, the ledger and the final checkpoint are checked. A figure is null
if a run that it needs was left out or went wrong. journal/measuring-the-weather.md defines each.
"""

import argparse
import shutil
from importlib.util import find_spec
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from benchmarks.harness import nodes
from benchmarks.harness.drive import add_directory_options, new_directory
from benchmarks.harness.workload import WORKLOADS, changed, load_workload, parse_options
from benchmarks.weather import schedule
from benchmarks.weather.figures import headline
from benchmarks.weather.machine import Trial
from benchmarks.weather.run import measure
from headrace.core.settings.config import TrainingSettings

TAIL_S = 3.0  # after the last stretch, for the steps that began in it
NEEDS = {"headrace": [], "ddp": ["adios2"], "ddp_half": ["adios2"], "torchft": ["adios2", "torchft"]}


class Case(NamedTuple):
    workload: str
    mbit_s: int
    seconds: float  # of its main stretch, or of each grey fault
    systems: tuple[str, ...]


CASES = {
    "thin": Case("weather-links.toml", 1000, 30, ("headrace", "ddp", "ddp_half")),
    "bad_link": Case("weather-links.toml", 10_000, 30, ("headrace", "ddp")),
    "grey": Case("weather-grey.toml", 2000, 20, ("headrace",)),
    "fleet": Case("weather-fleet.toml", 2500, 75, ("headrace", "ddp", "torchft")),
}


def narrowest_wire() -> str:
    try:
        return msgspec.convert({"wire_dtype": "int8"}, TrainingSettings).wire_dtype
    except msgspec.ValidationError:
        return "bfloat16"


def plan(name: str, system: str, options: argparse.Namespace) -> Trial:
    case = CASES[name]
    workload = load_workload(WORKLOADS / case.workload)
    if name == "thin":
        workload = changed(workload, {"settings": {"training": {"wire_dtype": narrowest_wire()}}})
    workload = changed(workload, parse_options(options.set))
    sizes = options.seconds or case.seconds, workload.training.stagers, workload.seed
    match name:
        case "thin":
            stretches = schedule.thin(sizes[0])
        case "bad_link":
            stretches = schedule.bad_link(*sizes)
        case "grey":
            stretches = schedule.grey(*sizes, options.faults)
        case "fleet":
            # DDP does not outlive a death, and 16 nodes cannot show what a large restart costs. It is spared.
            stretches = [s for s in schedule.fleet(*sizes) if (system, s.name) != ("ddp", "death")]
    workload = replace(workload, seconds=stretches[-1].end_s + TAIL_S)
    return Trial(system, workload, case.mbit_s, name == "grey", stretches)


def parse(argv: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "python -m benchmarks weather",
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    for flag, names in {"--only": CASES, "--systems": NEEDS, "--faults": schedule.FAULTS}.items():
        listed = f"any of {', '.join(names)}"
        parser.add_argument(flag, nargs="+", choices=names, default=list(names), metavar="NAME", help=listed)
    parser.add_argument("--seconds", type=float, help="another length for each case, or for each grey fault")
    parser.add_argument(
        "--set",
        nargs="+",
        default=[],
        metavar="KEY=VALUE",
        help="change the workloads, as in TOML: seed=2, peer.gloo.bucket_mb=8, settings.training.grace_ms=20",
    )
    add_directory_options(parser)
    return parser.parse_args(argv)


def main(argv: list[str]) -> dict[str, Any]:
    options = parse(argv)
    if why := nodes.refusal():
        raise SystemExit(f"Run this as root, with ip, tc and nft installed: {why}.")
    pairs = [(case, s) for case in options.only for s in CASES[case].systems if s in options.systems]
    trials = {pair: plan(*pair, options) for pair in pairs}
    if missing := sorted({name for _, system in pairs for name in NEEDS[system] if not find_spec(name)}):
        raise SystemExit(f"Install the `peers` extra for {' and '.join(missing)}, or name other --systems.")
    directory, sound, failures = new_directory("weather", options.under), {}, []
    causes = {}
    for (case, system), trial in trials.items():
        print(f"Running {case} on {system} for {trial.workload.seconds:g} s", flush=True)
        result = measure(trial, own := directory / f"{case}-{system}")
        for name, figures in result["stretches"].items():
            print(f"  {name:22}", *(f"{key}={value}" for key, value in figures.items()), flush=True)
        for failure in result["failures"]:
            failures.append(f"{case} on {system}: {failure}")
            print(f"FAILED {failures[-1]}", flush=True)
        if not result["failures"]:
            sound[case, system] = result["stretches"]
            causes[f"{case}_{system}"] = result["time_by_cause"]
            if not options.keep:
                shutil.rmtree(own)
    if not failures and not options.keep:
        directory.rmdir()
    shares = {
        f"{case}_{system}": {name: figures["share"] for name, figures in stretches.items()}
        for (case, system), stretches in sound.items()
        if case != "grey"
    }
    return {
        "time_by_cause": causes,
        "shares": shares,
        **headline(sound),
        "thin_wire": plan("thin", "headrace", options).workload.settings["training"]["wire_dtype"],
        "as_frozen": not (options.seconds or options.set) and options.faults == list(schedule.FAULTS),
        "promises_held": all(pair in sound for pair in pairs if pair[1] == "headrace"),
        "failures": failures,
    }
