"""The batch script's process in a job that only adds trainers: `headrace slurm --join`."""

import logging
import signal
import sys
import time
from contextlib import closing, suppress
from pathlib import Path

from msgspec.structs import replace

from headrace.core.errors import HeadraceError
from headrace.core.settings.run import Run
from headrace.launch.launcher import live_status
from headrace.launch.lifecycle import dead_end
from headrace.launch.slurm.allocation import Allocation
from headrace.launch.slurm.node import NodeSpec
from headrace.launch.slurm.placement import NodeRoles
from headrace.launch.slurm.steps import TICK_S, Nodes, end_steps
from headrace.launch.supervisor import SETTLED_S, STRIKES, Supervisor
from headrace.launch.trainers import command_to_join_with

log = logging.getLogger(__name__)

PATIENCE_S = 600.0  # with no keeper in charge, before the nodes are given back


def join_job(directory: Path, training: list[str], trainers_per_node: int) -> None:
    """A second job, whose nodes all train. It only follows the run, and may come and go at any time."""
    allocation, heard_at = Allocation(), time.monotonic()
    signal.signal(signal.SIGUSR1, lambda number, frame: sys.exit())  # the other job does the committing
    allocation.check_all_can_read((run := Run.open(directory)).directory / "run.toml")
    nodes: Nodes | None = None
    joined_at = heard_at
    submitted_at = 0.0 if allocation.requeues else allocation.submitted_at()  # Slurm forgets it at a requeue
    with closing(Supervisor()) as supervisor:
        while not nodes or nodes.code is None:
            time.sleep(TICK_S)
            with suppress(HeadraceError):  # it may be in the middle of an edit
                run = Run.open(directory)
            if live_status(run).get("phase") in ("running", "draining"):  # training on is part of the drain
                heard_at = time.monotonic()
                if not nodes or nodes.spec.keepers != run.config.run.keepers:
                    if nodes:  # the keepers have moved: their job crashed, and was requeued
                        end_steps([nodes])
                    placement = NodeRoles([], allocation.living_nodes(), [])
                    argv, cwd = command_to_join_with(run, training, submitted_at)
                    spec = NodeSpec.of(run, placement, argv, trainers_per_node, f".{allocation.id}", False)
                    spec = replace(spec, training_cwd=cwd)
                    log.info("Adding %d trainer(s)", len(placement.trainers) * trainers_per_node)
                    nodes, joined_at = Nodes(supervisor, allocation, run, spec), time.monotonic()
            elif time.monotonic() > heard_at + PATIENCE_S and not (nodes and nodes.spec.has_closed(run)):
                raise HeadraceError("The run is not going on: submit this job again once it is.")
            if nodes:
                nodes.look()
                why = dead_end(nodes.failed, nodes.spec.placement.count_processes(trainers_per_node))
                # Trouble that comes later than a crash loop can last is no mistake in the job, and may pass.
                if why and (time.monotonic() < joined_at + STRIKES * SETTLED_S or not nodes.has_trainers()):
                    raise HeadraceError(why)
        if not nodes.spec.has_closed(run):
            raise HeadraceError(f"Headrace's step has ended early.\n{nodes.child.tail()}")
        if failure := nodes.failure("trainer"):
            raise HeadraceError(f"The run has closed, but {failure}: see its log.")
    log.info("The run has closed")
