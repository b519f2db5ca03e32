"""Tells the leader which of the training nodes that it waits for are gone for good.

The leader waits `wait_for_node_s` for a silent node, whose trainers may hold a version that is not committed.
A job knows better of the nodes that Slurm has run for this run, since each step has left its spec. A step's
processes are gone, or are about to be ended, if Slurm has given their node up, if their job has left the
queue, or if the keepers have moved since it began. Nodes that were started by hand are still waited for.
"""

from collections.abc import Collection, Iterable
from contextlib import suppress

import msgspec

from headrace.core.errors import HeadraceError
from headrace.core.messages import Ask
from headrace.core.settings.run import Run
from headrace.launch.launcher import ANSWER_S
from headrace.launch.slurm.allocation import Allocation
from headrace.launch.slurm.node import SPEC_FILE, NodeSpec
from headrace.transport.keepers import ask


def gone_nodes(
    specs: Iterable[NodeSpec], own: NodeSpec, living: Collection[str], queue: Collection[str] | None
) -> set[str]:
    """By their stagers' names. `living` are this job's nodes, and `queue` is None if Slurm did not answer."""
    named, running = set[str](), set[str]()
    for spec in (*specs, own):
        is_running = spec.keepers == own.keepers and (queue is None or spec.job in queue)
        for node in spec.placement.trainers:
            named.add(node + spec.suffix)
            if node in living if spec == own else is_running:
                running.add(node + spec.suffix)
    return named - running


def tell_of_gone_nodes(run: Run, allocation: Allocation, own: NodeSpec, awaited: Collection[str]) -> None:
    specs = []
    for path in (run.directory / "jobs").glob(f"*/{SPEC_FILE}"):
        with suppress(OSError, msgspec.MsgspecError):
            specs.append(msgspec.json.decode(path.read_bytes(), type=NodeSpec))
    if gone := sorted(gone_nodes(specs, own, allocation.nodes, allocation.queue()).intersection(awaited)):
        with suppress(HeadraceError, OSError):
            ask(run, Ask(gone_nodes=tuple(gone)), ANSWER_S)
