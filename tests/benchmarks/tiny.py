"""A tiny run of each benchmark that no other test runs. test_every_benchmark.py plays them.

`python -m tests.benchmarks.tiny NAME DIRECTORY` plays one. Each has a process of its own, as benchmarks
fork and change settings. They check that a benchmark still reaches its figures, and judge no speed.
"""

import importlib
import json
import math
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from benchmarks.__main__ import modules
from benchmarks.harness.workload import WORKLOADS, load_workload
from headrace.launch.rundir import free_keepers

RUNS = {}


def tiny(run):
    RUNS[run.__name__] = run
    return run


def module(name, **constants):
    """One of `benchmarks`, with other values for constants that it has."""
    found = importlib.import_module(f"benchmarks.{name}")
    for constant, value in constants.items():
        patch.object(found, constant, value).start()
    return found


def main(name, options, **constants):
    """The benchmark's last line, as its reader gets it."""
    return json.loads(json.dumps(module(modules()[name], **constants).main(options.split())))


@tiny
def late(_):
    constants = {"SPIN_UP": 1, "STEPS_APART": 1, "BATCH": 2, "SNAPSHOTS": 2, "BETAS": (0.9,) * 4}
    result = main("late", "--steps 2 --more 1", **constants)
    assert len(result) == 6 and all(math.isfinite(sum(each["losses"]["2"])) for each in result.values())


@tiny
def reservoir(directory):
    result = main("reservoir", f"--blocks 6000 --trickle 0 --under {directory}")
    assert (result["blocks"], result["lost"]) == (6000, 0) and len(result["phases"]) == 6


@tiny
def allreduce(_):
    result = main("allreduce", "--crowded --mb 1 --trainers 2 --rounds 4 --dtype float32")
    assert result["failures"] == [] and result["gloo_ratio_1mb"] > 0
    result = main("allreduce", "--mb 1 --cores 1 --rounds 4")
    assert result["failures"] == [] and min(result["gloo_ratio"], result["tcp_share"]) > 0


@tiny
def bridge(_):
    short = {"HEALTHY_STEPS": 2, "PAUSE_S": 0.2, "PAUSE_AFTER_MS": (0,)}
    result = main("bridge", "--step-mb 1 --step-s 0.1 --settings block", **short)["block"]
    assert result["steps_in"] > 0 and len(result["writer_longest_in_each_pause_ms"]) == 1


@tiny
def control(directory):
    module("control.stage", WINDOW_S=0.5)
    result = main("control", f"--stagers 72 --feeders 16 --seconds 1 --processes 2 --under {directory}")
    assert result["busiest_thread_share"] > 0 and result["max_sockets"] > 0


@tiny
def cutting(_):
    result = main("cutting", "--steps 1")
    assert result["copy_ratio"] > 0 and result["cut_gb_s"] > 0


@tiny
def failures(directory):
    """One case. The run closes before a commit is due, so what is refused is the last."""
    peak = module("failures.peak")
    small = {"seconds": 6, "keepers": 1, "simulation": {"ranks": 1, "feeders": 1}}
    small["training"] = {"trainers": 1, "stagers": 1, "compute_ms": 10}
    module("failures.peak", WORKLOAD=peak.changed(peak.WORKLOAD, small))
    assert main("failures", f"--only overflow --under {directory}")["infinite_commits"] == 0


@tiny
def science(directory):
    options = "--seeds 0 --updates 6 --overload 4 --ranks 2 --rollout 4"
    result = main("science", f"{options} --picture {directory / 'picture.png'}")
    assert result["promises_held"] and result["error_over_offline"] > 0 and result["disk_over_stream"] > 0


@tiny
def span(_):
    module("span.copying", PUTS={"small": (16, 16, 16)}, JOINS={"small": ((40, 40), (2, 2), (16, 16))})
    module("span.lenders", DOMAIN=(8, 8, 8), SPLITS=(2, 2, 2))
    sizes = {"GATHERED": (8, 8), "SLABS": (2, 1), "OVERLOADED": (8, 8), "SPLITS": (2, 1)}
    module("span.runs", **sizes, FEEDER_PROCESSES=1, STEP_S=0.1, PAUSE_S=0.2, PAUSE_EVERY_S=1.0)
    result = main("span", "--steps 1 --seconds 1")
    assert all(
        result[key] > 0 for key in ("put_ratio", "join_ratio", "gather_ratio", "whole_share", "max_sockets")
    )


@tiny
def fanout(_):
    runs = module("fanout.runs", SETTLE_S=0, PACES={"first": "fast", "second": "slow"}, FAULTS=("paused",))
    with patch.object(runs.Site, "watch", lambda *_: (0, time.monotonic())):  # a short window may be empty
        result = main("fanout", "--only runs --step-mb 1")
    assert result["kept"].keys() == {"four", "first paused", "second paused"} and result["block_ratio"] > 0


@tiny
def followers(directory):
    """The second part of `fanout`."""
    small = {"parameters": 50_000, "layers": 4, "compute_ms": 30, "batch": 16, "sample_kb": 1}
    part = module("fanout.followers", SETTLE_S=1.0)
    result = part.measure(directory, 5.0, count=2, turns=1, trainers=1, stagers=1, **small)
    assert result["following"]["failures"] == [] and result["followed_goodput_kept"] > 0


@tiny
def gpu(directory):
    result = main(
        "gpu", f"--models small --fetching ahead --runs 1 --seconds 1 --batch 16 --under {directory}"
    )
    assert result["small_ahead"]["samples_s"][0] > 0


@tiny
def handoff(directory):
    plan = module("handoff").plan

    def with_one_trainer(*sizes):
        workload = plan(*sizes)
        return replace(workload, training=replace(workload.training, trainers=1, stagers=1))

    result = main("handoff", f"--ranks 1 --step-mb 16 --under {directory}", STEP_S=0.7, plan=with_one_trainer)
    assert result["copy_ratio"] > 0 and result["max_block_ms"] > 0


@tiny
def loops(directory):
    options = f"--models transformer --optimizers sgd --loops ddp plain --trainers 1 --under {directory}"
    assert main("loops", f"{options} --steps 1", WARM_UP_STEPS=1)["ratios"]["transformer_sgd_plain"] > 0


@tiny
def mixing(_):
    assert len(main("mixing", "--shapes 16")["16"]) == len(module("mixing").WIRINGS)


@tiny
def overload(directory):
    """One of its three runs, since the command takes no fewer than 40 s for each."""
    whole = load_workload(WORKLOADS / "overload.toml")
    simulation = replace(whole.simulation, ranks=2, feeders=1, heavy_ranks=1)
    training = replace(whole.training, trainers=1, stagers=1)
    workload = replace(whole, seconds=10, keepers=1, simulation=simulation, training=training)
    result = module("overload", ROOT=directory, WINDOW_S=1.0).measure(workload)
    assert result["failures"] == [] and result["trainer_bias"].keys() == {"region", "time", "size", "kind"}


@tiny
def plugin(directory):
    with patch.dict("os.environ", CMAKE_BUILD_TYPE="None"):  # which compiles soonest
        result = main("plugin", f"--variables 1 --steps 1 --build {directory}")["1"]
    assert result["offered"] > 0 and len(result["added_ms"]) == 1


@tiny
def precision(_):
    """One of its two runs, since their ratio needs 150 versions of each."""
    result = module("precision").measure("bfloat16", seed=0, seconds=1.0, trainers=1)
    assert result.keys() == {"versions", "loss_at_time", "loss_at_version"}


@tiny
def recover(directory):
    """From scratch, since so short a run may diverge before any checkpoint has a score."""
    job = module("learning.jobs").Job(seed=0, steps=40, nodes=1, stop=40)
    result = module("recover").compare(job, directory, "scratch")
    assert result["promises_held"] and result["loss_ratio"] > 0


@tiny
def phases(directory):
    """A part of `learning`."""
    benchmark = module("learning.phases")
    result = benchmark.compare_phases(benchmark.Phases(steps=1), directory / "run")
    assert result["phases_promises_held"] and result["worst_phase_ratio"] > 0


@tiny
def rounding(_):
    assert main("rounding", "--models example --seeds 0 --versions 2")["int8_ratio_example"] > 0


@tiny
def scaling(directory):
    """Each machine is a process. One that is late shortens the run's work, and fails nothing."""
    text = (WORKLOADS / "scaling.toml").read_text().replace("ranks = 64", "ranks = 8")
    text = text.replace("feeders = 64", "feeders = 8").replace("batch = 128", "batch = 8")
    (workload := directory / "workload.toml").write_text(text)
    records = directory / "records"
    with free_keepers(2) as ports, ThreadPoolExecutor() as pool:
        options = f"links {records} --machines {','.join(ports)} --start 0 --seconds 0.5 --index"
        list(pool.map(lambda index: main("scaling", f"{options} {index}"), range(2)))
    with free_keepers(1) as keepers, patch.dict("os.environ", HEADRACE_SECRET="5" * 64):
        command = f"-m benchmarks scaling machine {records} --trainers 2 --workload {workload} --seconds 6"
        command += f" --keepers {keepers[0]} --host 127.0.0.1 --start {time.time() + 15}"
        machines = [
            subprocess.Popen([sys.executable, *f"{command} {own} --directory {directory / str(n)}".split()])
            for n, own in enumerate(
                f"--role {role} --index {index}"
                for role, index in (("keeper", 0), ("simulation", 0), ("training", 0), ("training", 1))
            )
        ]
        assert [machine.wait() for machine in machines] == [0] * 4
        with pytest.raises(SystemExit, match="Run `claims`"):
            main("scaling", f"judge {records}")
        assert main("scaling", f"claims {records} --index 0 --directory {directory / '0'}") == {"error": ""}
    result = main("scaling", f"judge {records}")
    assert result["failures"] == [] and result["yardstick"]["ideal_ms"] > 500
    (saved := directory / "tiny.json").write_text(json.dumps(result))
    assert main("scaling", f"table {saved}") == {"runs": ["tiny"]}
    with pytest.raises(SystemExit, match="with 8 trainers"):
        main("scaling", f"judge {records} --small {records}")


@tiny
def slices(_):
    assert main("slices", "--stagers 8 --rounds 2")["slices"] > 0


@tiny
def soak(directory):
    """So short a run's levels have not settled, so they are read and not judged."""
    sizes = "--minutes 0.1 --every 6 --trainers 2 --ranks 1 --calm 1 --commits 1"
    result = main("soak", f"{sizes} --directory {directory / 'run'} --ways")
    assert result["violations_by_promise"].keys() <= {"Q3"} and result["closed"] and "levels" in result


@tiny
def straggler(_):
    result = main("straggler", "--trainers 2 --pauses 1 --only trainer", WARM_UP_VERSIONS=5)
    assert result["failures"] == [] and "trainer_ms" in result


@tiny
def tail(directory):
    grid = "{{ stagers = {}, feeders = 8, stager_processes = 2, feeder_processes = 1 }}".format
    workload = directory / "workload.toml"
    workload.write_text(f"compute_s = 0.5\nsettle_s = 0\nseconds = 1\ngrids = [{grid(4)}, {grid(72)}]")
    result = main("tail", f"--workload {workload} --under {directory}")
    assert all(
        0 < result[key] < math.inf for key in ("tail_ratio_72", "takeover_s_72", "busiest_thread_share")
    )
    assert not result["as_frozen"] and result["grids"]["72"]["phases_ms"]["deciding"] > 0


@tiny
def teams(_):
    assert main("teams", "--only tiny --short --links 1")["hsdp_ratio_tiny"] > 0


@tiny
def topology(directory):
    short = {"FEEDERS_A_TRAINER": 1, "STEP_S": 3.0, "DEAD_S": 1.0}
    result = main(
        "topology", f"--trainers 2 --periods 1 --alone --same-priority --under {directory}", **short
    )
    assert result["promises_held"] and result["max_sockets"] > 0


@tiny
def version(directory):
    """So short a run may end before its second version, and so have no means."""
    options = f"--stagers 2 --seconds 4 --set training.batch=8 training.compute_ms=50 --under {directory}"
    result = main("version", f"{options} --keep", FEEDERS_A_STAGER=1)
    assert result["failures"] == [] and result["max_sockets"] > 0
    readings = [json.loads(path.read_text().splitlines()[0])[2] for path in directory.glob("*/*.readings")]
    assert {"stager_ms", "mb_in"} <= {key for reading in readings for key in reading}


if __name__ == "__main__":
    RUNS[sys.argv[1]](Path(sys.argv[2]))
