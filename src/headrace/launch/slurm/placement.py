"""Which of a job's nodes takes which role.

The batch script's node simulates. The simulation's srun runs there and would die with it, so if that node
trained, one trainer node's failure would end the simulation.
"""

from collections.abc import Collection, Mapping, Sequence

from msgspec import Struct
from msgspec.structs import replace

from headrace.core.errors import HeadraceError


class NodeRoles(Struct, frozen=True):
    keepers: list[str]  # by index; a node may have several
    trainers: list[str]
    feeders: list[str]  # the spare nodes come last
    simulating: int = 0  # how many of them the simulation takes

    def simulation(self, living: Collection[str]) -> list[str]:
        alive = set(living)
        return [node for node in self.feeders if node in alive][: self.simulating]

    def count_processes(self, trainers_per_node: int) -> dict[str, int]:
        roles = {"keeper": len(self.keepers), "stager": len(self.trainers), "feeder": len(self.feeders)}
        return roles | {"trainer": len(self.trainers) * trainers_per_node}

    def room_for(
        self, ranks: int, ranks_per_node: int, living: Collection[str], busy: Mapping[str, int]
    ) -> list[str]:
        """The nodes for one more simulation of so many ranks, or none. `busy` has each node's ranks now."""
        on_each, nodes = min(ranks, ranks_per_node), -(-ranks // ranks_per_node)
        free = [node for node in self.simulation(living) if busy.get(node, 0) + on_each <= ranks_per_node]
        return free[:nodes] if len(free) >= nodes else []

    def with_keepers(self, count: int, living: Collection[str]) -> "NodeRoles":
        """They go on trainer nodes where they can, and then on spares, since MPI ranks leave no core idle."""
        alive = set(living)
        nodes = [node for node in dict.fromkeys(self.trainers + self.feeders[::-1]) if node in alive]
        return replace(self, keepers=[nodes[index % len(nodes)] for index in range(count)])

    def free_node(self, living: Collection[str], taken: Collection[str]) -> str | None:
        """For one more keeper, in the same order. It is never one that simulates, or that is `taken`."""
        free = set(living).difference(taken, self.simulation(living))
        return next((node for node in self.trainers + self.feeders[::-1] if node in free), None)

    def has_most_keepers(self, living: Collection[str]) -> bool:
        return 2 * sum(node in living for node in self.keepers) > len(self.keepers)


def trainers_last(components: Sequence[Sequence[str]], script_node: str, trainer_nodes: int) -> list[str]:
    """The nodes of a job that has both sides, in the order for `place`.

    In a heterogeneous job the second component trains. Its size must bear that out, since a job that had them
    the wrong way round would look healthy.
    """
    if len(components) == 1:
        return sorted(components[0], key=lambda node: node != script_node)
    if len(components) > 2:
        raise HeadraceError(
            f"This heterogeneous job has {len(components)} components: ask for two, "
            "the first to simulate and the second to train."
        )
    first, second = components
    if not set(first).isdisjoint(second):
        raise HeadraceError("This heterogeneous job's components share a node: give each --exclusive.")
    if trainer_nodes not in (len(first), len(second)):
        raise HeadraceError(
            f"Neither component of this heterogeneous job has the {trainer_nodes} node(s) that are to train: "
            "put the simulation's first and the training's second, and give its size as --trainer-nodes."
        )
    return [*first, *second] if trainer_nodes == len(second) else [*second, *first]


def place(nodes: Sequence[str], trainer_nodes: int, spare_nodes: int) -> NodeRoles:
    """Assign every role but the keepers', in a job that simulates. The last nodes train."""
    if len(nodes) == trainer_nodes == 1 and not spare_nodes:
        return NodeRoles([], list(nodes), list(nodes), 1)
    if (feeders := len(nodes) - trainer_nodes) <= spare_nodes:
        raise HeadraceError(
            f"None of the job's {len(nodes)} node(s) is left for the simulation: "
            "ask for more, or lower --trainer-nodes or --spare-nodes."
        )
    return NodeRoles([], list(nodes[feeders:]), list(nodes[:feeders]), feeders - spare_nodes)
