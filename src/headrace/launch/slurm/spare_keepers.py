"""Replaces the keeper of a node that Slurm has given up, on a node that has none and does not simulate.

The batch script leaves an order in the job's directory, and the chosen node starts `headrace keeper
--replace-at`. The old keeper's node counts as that keeper's until the new one votes. So if another is lost
before then, the job sees that most are, and moves them all.
"""

import logging
from collections.abc import Callable, Collection
from contextlib import suppress
from pathlib import Path

import msgspec

from headrace.core.settings.run import Run
from headrace.launch.slurm.placement import NodeRoles
from headrace.storage.disk import replace_durably
from headrace.storage.identity import has_voted

log = logging.getLogger(__name__)

ORDERS_FILE = "spare-keepers.json"


class KeeperOrder(msgspec.Struct, frozen=True):
    node: str
    address: str


def read_orders(directory: Path) -> dict[int, KeeperOrder]:
    """By the keeper's index. None while the file system is away."""
    with suppress(OSError, msgspec.MsgspecError):
        return msgspec.json.decode((directory / ORDERS_FILE).read_bytes(), type=dict[int, KeeperOrder])
    return {}


class SpareKeepers:
    def __init__(self, run: Run, directory: Path, address_on: Callable[[str], str]) -> None:
        """`address_on` gives an address on a node that no keeper has had."""
        self._run, self._directory, self._address_on = run, directory, address_on
        self._orders: dict[int, KeeperOrder] = {}

    def awaits_slurm(self, placement: NodeRoles, living: Collection[str], silent: Collection[int]) -> bool:
        """Whether a silent keeper's node still counts as living, so that it is worth asking Slurm again."""
        return any(node in living for index, node in enumerate(self._nodes(placement)) if index in silent)

    def tend(self, placement: NodeRoles, living: Collection[str], silent: Collection[int]) -> NodeRoles:
        """Orders a replacement for each `silent` keeper whose node is gone. Returns where the voters are."""
        nodes = self._nodes(placement)
        for index in silent:
            if nodes[index] not in living and (spare := placement.free_node(living, taken=nodes)):
                orders = self._orders | {index: KeeperOrder(spare, self._address_on(spare))}
                if replace_durably(self._directory / ORDERS_FILE, memoryview(msgspec.json.encode(orders))):
                    log.warning("Keeper %d was on %s, and is replaced on %s", index, nodes[index], spare)
                    self._orders, nodes[index] = orders, spare
        voters = list(placement.keepers)
        for index, order in self._orders.items():
            if voters[index] != order.node and has_voted(self._run, index, order.address):
                log.info("Keeper %d on %s has caught up, and votes", index, order.node)
                voters[index] = order.node
        return msgspec.structs.replace(placement, keepers=voters)

    def _nodes(self, placement: NodeRoles) -> list[str]:
        """Where each keeper runs, or is to."""
        return [self._orders[i].node if i in self._orders else at for i, at in enumerate(placement.keepers)]
