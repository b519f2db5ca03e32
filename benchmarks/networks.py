"""Training on bad networks and slow disks, with no process at fault. It needs root, for network namespaces.

A calm stretch comes first, and then each condition in turn, under the check from outside:

    loss:5            every link loses 5% of its packets, each way
    thin:50           every link carries 50 Mbit/s each way, behind a queue of 750 ms
    thin_keepers:20   only the keepers' links do

With --sync-ms, each fsync and fdatasync of the keepers and their etcd takes that much longer, all the time.
With --racks, the stagers are dealt at random to so many racks, and the router counts the bytes that they send
between racks. A second run is not told of the racks. Try: --racks 4 --trainers 32 --conditions
"""

import contextlib
import json
import re
import sys
import time
from collections.abc import Iterator

import psutil

import headrace
from benchmarks import chaos
from check import story
from check.cluster.cluster import Cluster
from check.faults.targets import nodes_of
from check.records import now


def main(argv: list[str]) -> dict:
    parser = chaos.parser("networks", __doc__)
    parser.add_argument("--conditions", nargs="*", default=["loss:5", "thin:50", "thin_keepers:20"])
    parser.add_argument("--for", dest="for_s", type=float, default=20.0, help="seconds under each")
    parser.add_argument("--sync-ms", type=int, default=0)
    parser.add_argument("--racks", type=int, default=0)
    parser.add_argument("--ignore-racks", action="store_true", help="make only that second run")
    parser.set_defaults(size="model", calm=5, wire="float32", ways=[])
    args = parser.parse_args(argv)
    seconds = 60 + 2 * args.for_s * len(args.conditions)
    mix = chaos.mix_of(args, seconds)
    if args.racks:
        mix["settings"]["staging"]["group_size"] = 0  # the default
    result = chaos.perform(play, mix, 900 + seconds)
    if args.racks and not args.ignore_racks:
        if args.directory:
            argv = [*argv, "--directory", f"{args.directory}-ignored"]
        ignored = main([*argv, "--ignore-racks"])
        ours, theirs = (each["calm"]["between_racks_mb"] for each in (result, ignored))
        result |= {"racks_ignored": ignored, "between_racks_ratio": round(ours / theirs, 3)}
    return result


def play(c: Cluster) -> None:
    options = c.mix["options"]
    if options["sync_ms"]:
        _slow_the_syncs(c, options["sync_ms"])
    counters = _assign_racks(c, options["racks"], not options["ignore_racks"]) if options["racks"] else ""
    story.begin(c)
    story.settle(c)
    _watch(c, "calm", options["calm"], counters)
    c.record("figures", figures={"sentence": headrace.overview(c.run)["verdict"]["sentence"]})
    for condition in options["conditions"]:
        with _under(c, condition):
            _watch(c, condition, options["for_s"], counters)
        c.demand("R1", c.advances(90, by=20), f"no 20 versions in 90 s after {condition}")
    story.close(c)


def _assign_racks(c: Cluster, count: int, told: bool) -> str:
    """Returns the name of the counters. They see all that stagers send each other, samples included."""
    stagers = c.random.sample(c.stagers, len(c.stagers))
    for at, stager in enumerate(stagers if told else []):
        stager.prefix = ["env", f"HEADRACE_RACK=rack-{at % count}"]
    racks = [nodes_of(stagers[n::count]) for n in range(count)]
    return c.site.count((rack, [node for node in nodes_of(stagers) if node not in rack]) for rack in racks)


def _slow_the_syncs(c: Cluster, sync_ms: int) -> None:
    """With strace, since etcd makes its system calls past the C library."""
    if "tracing" in c.site.lacks:
        sys.exit("--sync-ms needs strace.")
    calls = "fsync,fdatasync"
    for keeper in c.keepers:
        keeper.prefix = ["strace", "-D", "-f", "--seccomp-bpf", "-qq", "-o", "/dev/null", f"-etrace={calls}"]
        keeper.prefix += [f"-einject={calls}:delay_exit={1000 * sync_ms}"]


@contextlib.contextmanager
def _under(c: Cluster, condition: str) -> Iterator[None]:
    kind, _, amount = condition.partition(":")
    if kind == "loss":
        with c.cut(c.nodes, c.nodes, both_ways=False, which=f"numgen random mod 100 < {amount}"):
            yield
    else:
        nodes = {"thin": c.nodes, "thin_keepers": nodes_of(c.keepers)}[kind]
        with c.throttled(nodes, int(amount), ("in", "out"), queue_ms=750):
            yield


def _watch(c: Cluster, name: str, seconds: float, counters: str) -> None:
    def crossed_bytes() -> int:
        return c.site.counted(counters, "bytes") if counters else 0

    before, start, crossed = _logged(c), now(), crossed_bytes()
    psutil.cpu_percent()
    time.sleep(seconds)
    end, after = now(), _logged(c)
    versions = sum(start < at <= end for at in c.seen.version_times)
    figures = {
        "goodput": round(c.seen.fresh_between(start, end) / (end - start)),
        "versions_per_s": round(versions / seconds, 2),
        "longest_gap_s": round(c.seen.longest_gap_s(start, end), 2),
        **{key: after[key] - before[key] for key in after},
        "machine_busy_percent": psutil.cpu_percent(),
    }
    if counters:  # for each version
        figures["between_racks_mb"] = round((crossed_bytes() - crossed) / 1e6 / max(1, versions), 1)
    c.record("figures", figures={name: figures})
    chaos.say(f"{name}: {json.dumps(figures)}")


def _logged(c: Cluster) -> dict[str, int]:
    text = "".join(path.read_text() for path in c.root.glob("logs/keeper-*"))
    events = {"takeovers": "In charge", "stalls": "not arriving", "stagers_lost": r"Stager \S+ is lost"}
    return {name: len(re.findall(pattern, text)) for name, pattern in events.items()}
