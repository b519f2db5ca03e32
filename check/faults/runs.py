"""Faults of one run among several on a stream. The ranks and feeders are the simulation's, and are spared."""

import contextlib
import time
from collections.abc import Callable, Iterator

from check.cluster.cluster import Cluster
from check.cluster.roles import Role
from check.faults import processes
from check.faults.targets import nodes_of
from check.records import now, until

SECONDS = (3, 9, 15)
INSIDE: list[Callable[[Cluster], None]] = [
    processes.blow, processes.blow, processes.in_commit, processes.in_restore, processes.in_transfer,
    processes.no_trainers, processes.leave_and_join, processes.kill_etcd, processes.terminate,
]  # fmt: skip


def _own(run: Cluster) -> list[Role]:
    return run.keepers + run.stagers + run.trainers


@contextlib.contextmanager
def _one_run(c: Cluster) -> Iterator[Cluster]:
    """It waits for a calm spell, so that whatever the others lose meanwhile is the fault's doing."""
    until(lambda: now() > max(run.struck_at for run in c.runs) + processes.CALM_S, processes.CALM_S)
    calm, victim = all(run.in_step() for run in c.runs), c.random.choice(c.runs)
    began = now()
    yield victim
    for run in c.runs if calm else ():
        if run is not victim:
            run.record("another run was struck", began=began)


def _last(c: Cluster, victim: Cluster) -> None:
    end = now() + c.random.choice(SECONDS)
    for run in c.runs:
        if run is not victim:
            time.sleep(max(0, end - 1 - now()))
            run.expect("M2", run.advances(16), "no version for 16 s while another run was struck")


def run_paused(c: Cluster) -> None:
    with _one_run(c) as run, run.paused(_own(run)):
        _last(c, run)


def run_killed(c: Cluster) -> None:
    with _one_run(c) as run, run.crashed(_own(run)):
        _last(c, run)


def run_slow(c: Cluster) -> None:
    with _one_run(c) as run, run.throttled(nodes_of(run.stagers), 2):
        _last(c, run)


def run_cut_off(c: Cluster) -> None:
    with _one_run(c) as run:
        side = c.random.choice([run.keepers, run.stagers, _own(run)])
        with run.cut(nodes_of(side), nodes_of(c.feeders)):
            _last(c, run)


def feeder_dies_while_a_run_lags(c: Cluster) -> None:
    run = c.random.choice(c.runs)
    with c.random.choice([run.paused, run.crashed])(c.random.choice([run.keepers, run.stagers, _own(run)])):
        time.sleep(c.random.choice(SECONDS))
        c.kill(c.random.sample(c.feeders, 1))
        time.sleep(c.random.uniform(0, 4))


def inside_an_attached_run(c: Cluster) -> None:
    for run in c.runs[1:]:
        fault = c.random.choice(INSIDE)
        run.record("fault", name=fault.__name__)
        fault(run)
