"""The whole check of the promises, on fresh seeds, in at most 45 minutes on 32 cores.

Its parts are the simulator in each series of seeds, chaos with small and layered models, a soak, the mutants,
the sweep of damaged disks, the hostile tests, and the tests of the plugin, the bridge and ensembles, which
the check from outside does not drive.
It exits with 0 only if every part ran to its end and found nothing. A part that crashed, ran out of time,
skipped a test or a fault, or did not exercise what it is there for is *incomplete*, and fails the check like
a violation. So it needs root, for namespaces and disks, and the tools that .ci/run installs. Chaos's targets
for speed depend on the machine, so misses are listed and do not fail it. Each part's command and output are
kept in a directory.
"""

import argparse
import json
import os
import secrets
import shlex
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from xml.etree import ElementTree

from benchmarks.chaos import FRAMEWORKS, WAYS, say
from tests.simulator import scenario

ROOT = Path(__file__).parents[1]
FRESH_SEEDS = range(20_000, 490_000)  # above those that the tests run, and within the shortest series
SERIES = {
    "plain": 0,
    "held-out": scenario.HOLDING_OUT_FROM,
    "meshes": scenario.CUTTING_FROM,
    "windows": scenario.WINDOWS_FROM,
    "misses": scenario.MISSING_FROM,
}
SEEDS_A_SERIES, FAULTS_A_RUN, SOAK_MINUTES = 1000, 28, 30.0
NEWER = ("boxes", "loaders", "habits", "compaction")
# Each is run with the small model and with the layered one. Seeds follow one another, so a third of the runs
# end by crashing everything, and the ranks on the C library change from run to run.
CHAOS = (  # size, wire, ways, also
    ("small", "float32", WAYS, NEWER),
    ("steps", "bfloat16", WAYS, (*NEWER, "tls")),
    ("model", "float32", (), ()),
    ("both", "float32", WAYS, ("boxes", "compaction")),
    ("model", "bfloat16", ("held-out",), ("loaders", "habits", "tls")),
    ("small", "float32", WAYS, ("lightning", "boxes", "habits")),
    ("small", "float32", ("held-out",), ("accelerate", "habits")),
)
ADAPTERS = (
    "tests/plugin",
    "tests/bridge",
    "tests/system/test_frameworks.py",
    "tests/system/test_lightning_options.py",
    "tests/cli/test_ensembles.py",
)


@dataclass
class Finding:
    """What one part came to."""

    violations: int = 0
    faults: int = 0
    incomplete: list[str] = field(default_factory=list)  # the reasons
    missed_targets: list[str] = field(default_factory=list)
    figures: dict = field(default_factory=dict)


@dataclass(frozen=True)
class Part:
    name: str
    arguments: list[str]  # Python's
    cores: int  # that it keeps busy
    judge: Callable[[Path], Finding]  # is given the file of its standard output
    seeds: range = range(0)


def last_line(output: Path) -> dict:
    return json.loads(output.read_text().splitlines()[-1])


def unmet(conditions: dict[str, object]) -> list[str]:
    return [complaint for complaint, met in conditions.items() if not met]


def judge_simulator(seeds: range, output: Path) -> Finding:
    result = last_line(output)
    needs = {
        "not every seed ran": result["seeds"] == len(seeds),
        "no fault fired": result["faults"],
        "no sample was used": result.get("used"),
    }
    figures = {key: result.get(key) for key in ("failed", "versions", "used")}
    return Finding(len(result["failed"]), result["faults"], unmet(needs), figures=figures)


def judge_chaos(ways: tuple[str, ...], also: tuple[str, ...], output: Path) -> Finding:
    result = last_line(output)
    kinds = ["rows", "mesh", "parts", *["ghosted"] * ("meshes" in ways)]
    needs = {
        f"this machine cannot make the faults {result['skipped']}": not result["skipped"],
        "no fault landed": result["faults_fired"],
        "the run did not close": result["closed"],
        "the C library could not be built": "c" not in ways or result["c_ranks"],
        "nothing was held out": "held-out" not in ways or result.get("fates", {}).get("held_out"),
        "the ledger was never compacted": "compaction" not in also or result["archive_files"],
        "no framework drove a step": all(name == result["framework"] for name in FRAMEWORKS if name in also),
        "no prefetched batch was applied": "loaders" not in also or result["applied_by_style"].get("loader"),
    } | {f"no sample of {kind} was used": result["used_by_kind"].get(kind) for kind in kinds}
    shown = ("offered", "used_by_kind", "versions", "max_block_ms", "max_recovery_s", "healed_goodput")
    figures = {key: result[key] for key in (*shown, "not_landed", "directory") if key in result}
    faults, missed = result["faults_fired"], result["missed_targets"]
    return Finding(result["violations"], faults, unmet(needs), missed, figures)


def judge_mutants(output: Path) -> Finding:
    result = last_line(output)
    return Finding(result["survivors"], 0, unmet({"there was no mutant": result["mutants"]}), figures=result)


def judge_disks(output: Path) -> Finding:
    result = last_line(output)
    needs = {
        "no damaged run was resumed": result.get("resumed"),
        f"{result.get('skipped')} cases had no file to damage": not result.get("skipped"),
        f"the sweep does not know the files {result['unknown_files']}": not result["unknown_files"],
    }
    return Finding(len(result["failed"]), result["cases"], unmet(needs), figures=result)


def judge_tests(output: Path) -> Finding:
    suite = next(ElementTree.parse(output.with_suffix(".xml")).iter("testsuite"))
    count = {key: int(suite.attrib[key]) for key in ("tests", "failures", "errors", "skipped")}
    needs = {
        "no test ran": count["tests"],
        f"{count['errors']} tests could not be run": not count["errors"],
        f"{count['skipped']} tests were skipped": not count["skipped"],
    }
    return Finding(count["failures"], 0, unmet(needs), figures=count)


def plan(seed: int, scale: float, directory: Path) -> list[Part]:
    """In the order in which they are started: the longest first."""

    def observed(name: str, number: int, options: list[str], ways: tuple, also: tuple, cores: int) -> Part:
        arguments = ["-m", "benchmarks", *options, f"--seed={number}", "--also", *also]
        return Part(name, arguments, cores, partial(judge_chaos, ways, also), range(number, number + 1))

    def tests(name: str, *paths: str) -> Part:
        report = f"--junitxml={directory / name}.xml"
        return Part(name, ["-m", "pytest", "-q", "-n2", report, *paths], 4, judge_tests)

    soak = ["soak", f"--minutes={max(1.0, SOAK_MINUTES * scale):g}"]
    parts = [observed("soak", seed, soak, WAYS, NEWER, 3)]
    for layered in (False, True):
        for number, (size, wire, ways, also) in enumerate(CHAOS):
            options = ["chaos", f"--faults={max(1, round(FAULTS_A_RUN * scale))}", f"--size={size}"]
            options += [f"--wire={wire}", *["--layered"] * layered, "--ways", *ways]
            name = f"chaos-{'layered' if layered else 'small'}-{number}"
            parts.append(observed(name, seed + len(parts), options, ways, also, 6 if layered else 4))
    sweep = ["-m", "benchmarks", "disks", f"--seed={seed}", f"--share={min(1.0, scale):g}", "--jobs=12"]
    parts.append(Part("disks", sweep, 4, judge_disks, range(seed, seed + 1)))
    parts.insert(0, Part("mutants", ["-m", "benchmarks", "mutants", "--jobs=8"], 8, judge_mutants))
    parts += [
        tests("adapters", *ADAPTERS),
        tests("hostile", "tests/hostile", "tests/transport/test_hostile.py"),
    ]
    series = []
    for name, first in SERIES.items():
        seeds = range(first + seed, first + seed + max(4, round(SEEDS_A_SERIES * scale)))
        arguments = ["-m", "tests.simulator", f"--seeds={seeds.start}:{seeds.stop}", "--jobs=4"]
        series.append(Part(f"simulator-{name}", arguments, 4, partial(judge_simulator, seeds), seeds))
    return series + parts


def start(part: Part, directory: Path) -> subprocess.Popen:
    command = [sys.executable, *part.arguments]
    say(f"{part.name}: {shlex.join(['python', *part.arguments])}")
    with (directory / f"{part.name}.out").open("w") as out, (directory / f"{part.name}.err").open("w") as err:
        print(shlex.join(command), file=err, flush=True)
        return subprocess.Popen(command, cwd=ROOT, stdout=out, stderr=err, start_new_session=True)


def conclude(part: Part, status: int, directory: Path) -> Finding:
    try:
        finding = part.judge(directory / f"{part.name}.out")
    except (OSError, ValueError, LookupError, TypeError, ElementTree.ParseError) as error:
        return Finding(incomplete=[f"it exited with {status}, and left no result ({error!r})"])
    if status and not (finding.violations or finding.incomplete):
        finding.incomplete.append(f"it exited with {status}")
    return finding


def perform(parts: list[Part], directory: Path, cores: int, limit_s: float) -> dict[str, Finding]:
    """Runs as many at a time as the cores allow. What is left at the limit is ended, and is incomplete."""
    findings = {part.name: Finding(incomplete=["there was no time to start it"]) for part in parts}
    waiting, running, end = list(parts), {}, time.monotonic() + limit_s
    try:
        while (waiting or running) and time.monotonic() < end:
            for part in list(waiting):
                if not running or part.cores + sum(other.cores for other in running.values()) <= cores:
                    waiting.remove(part)
                    running[start(part, directory)] = part
                    findings[part.name] = Finding(incomplete=["it ran out of time"])
            time.sleep(0.1)
            for process in [process for process in running if process.poll() is not None]:
                part = running.pop(process)
                findings[part.name] = conclude(part, process.returncode, directory)
                say(f"{part.name}: {json.dumps(vars(findings[part.name]))}")
    finally:
        for process in running:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()
    return findings


def summarise(parts: list[Part], findings: dict[str, Finding]) -> dict:
    failed = [name for name, finding in findings.items() if finding.violations]
    incomplete = {name: finding.incomplete for name, finding in findings.items() if finding.incomplete}
    return {
        "passed": bool(findings) and not failed and not incomplete,
        "seeds": {part.name: f"{part.seeds.start}:{part.seeds.stop}" for part in parts if part.seeds},
        "faults": sum(finding.faults for finding in findings.values()),
        "violations": sum(finding.violations for finding in findings.values()),
        "failed": failed,
        "incomplete": incomplete,
        "missed_targets": {name: f.missed_targets for name, f in findings.items() if f.missed_targets},
    }


def main(argv: list[str]) -> dict:
    parser = argparse.ArgumentParser(prog="python -m benchmarks check", description=__doc__)
    parser.add_argument("--seed", type=int, default=secrets.choice(FRESH_SEEDS), help="to repeat a check")
    parser.add_argument("--only", nargs="+", default=[""], metavar="PART", help="those whose names begin so")
    parser.add_argument("--scale", type=float, default=1.0, help="of the seeds, faults and soak, to rehearse")
    parser.add_argument("--minutes", type=float, default=45.0, help="after which what is left is incomplete")
    parser.add_argument("--cores", type=int, default=len(os.sched_getaffinity(0)))
    args = parser.parse_args(argv)
    directory, began = Path(tempfile.mkdtemp(prefix=f"check-{args.seed}-")), time.monotonic()
    every = plan(args.seed, args.scale, directory)
    if unknown := [word for word in args.only if not any(part.name.startswith(word) for part in every)]:
        parser.error(f"No part is called {unknown}. There are: {', '.join(part.name for part in every)}.")
    parts = [part for part in every if part.name.startswith(tuple(args.only))]
    say(f"seed {args.seed}, in {directory}")
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that the parts are ended too
    result = summarise(parts, perform(parts, directory, args.cores, 60 * args.minutes)) | {
        "whole": parts == every and args.scale >= 1,
        "seed": args.seed,
        "minutes": round((time.monotonic() - began) / 60, 1),
        "directory": str(directory),
    }
    if not result["passed"]:
        print(json.dumps(result), flush=True)
        sys.exit(1)
    return result
