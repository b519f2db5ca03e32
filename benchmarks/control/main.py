"""Three real keepers, with etcd, under the control traffic of 8,192 feeders and 2,048 stagers.

Those are puppets (puppets.py) on the real relay trees. All start at once. After a steady stretch the leader's
process is killed with its etcd member, and then a row's worth of stagers. A thread's share is its processor
time over the worst five seconds, so it also counts on a busy machine, if the versions keep their rate.

The stagers that are killed have a process of their own, in which every link is a socket. Its share is that
of a whole row with both relays, and so more than any one relay's.
"""

import argparse
import math
import os
import shutil
from functools import partial
from typing import Any

from benchmarks.control import crowd
from benchmarks.control.puppets import StagerPuppet
from benchmarks.control.stage import WINDOW_S, Stage, has, staged
from benchmarks.harness.drive import add_directory_options, new_directory


def play(stage: Stage, options: argparse.Namespace) -> None:
    stagers, feeders, row = options.stagers, options.feeders, round(math.sqrt(options.stagers / 2))
    puppet = partial(StagerPuppet, compute_s=0.5 / options.rate, round_s=1 / options.rate)
    stage.start_crowd("row", partial(crowd.stagers, range(row), puppet), is_wired=True)
    stage.start_stagers(range(row, stagers), puppet, options.processes)
    stage.start_feeders(feeders, options.processes)
    stage.watch("start", has(stagers, feeders), WINDOW_S)
    stage.watch("settling", has(stagers, feeders), WINDOW_S)
    stage.watch("steady", has(stagers, feeders), options.seconds)
    if not options.calm:
        stage.kill(f"keeper-{(leader := stage.status['keeper'])}")
        stage.start_keeper(leader)
        stage.watch("new leader", has(stagers, feeders, stage.status["version"] + 20), 2 * WINDOW_S)
        stage.kill("row")
        stage.watch("dead row", has(stagers - row, feeders), 2 * WINDOW_S)


def main(argv: list[str]) -> dict[str, Any]:
    parser = argparse.ArgumentParser("python -m benchmarks control", description=__doc__)
    parser.add_argument("--stagers", type=int, default=2048)
    parser.add_argument("--feeders", type=int, default=8192)
    parser.add_argument("--rate", type=float, default=10.0, help="the most versions a second")
    parser.add_argument("--seconds", type=float, default=20.0, help="of the steady stretch")
    parser.add_argument("--calm", action="store_true", help="kill nothing")
    cores = len(os.sched_getaffinity(0))
    parser.add_argument("--processes", type=int, default=max(1, cores // 4), help="for each role")
    add_directory_options(parser)
    options = parser.parse_args(argv)
    with staged(directory := new_directory("control", options.under), "row") as stage:
        play(stage, options)
    if not options.keep:
        shutil.rmtree(directory)
    phases, steady = stage.phases.values(), stage.phases["steady"]
    return {
        "busiest_thread_share": max(max(phase["shares"].values()) for phase in phases),
        "max_sockets": max(max(phase["sockets"].values()) for phase in phases),
        "versions_s": steady["versions_s"],
        "leader_ms_a_version": steady["leader_ms_a_version"],
        "stagers": options.stagers,
        "feeders": options.feeders,
    }
