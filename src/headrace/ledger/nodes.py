"""Which simulation nodes the ledger has heard from, and whether it has every start of a rank on each.

A rank waits for nobody, so it can start, put and end while no byte leaves its node. An open range names a
start that is known to lack records. The rows here say where there may be starts that nothing names.
"""

from collections import Counter
from typing import NamedTuple

from headrace.ledger.fold import Summary

UNNAMED = "unknown"


class NodeStarts(NamedTuple):
    node: str | None  # None stands for any that was never heard from
    starts: int | None  # the incarnations on record there
    may_lack_starts: bool


def node_starts(summary: Summary, crashed: bool) -> list[NodeStarts]:
    """A row for each node by name, and a last one for all others."""

    def node_of(feeder: int) -> str:
        return summary.names.get(feeder) or summary.found_on.get(feeder, UNNAMED)

    feeders = summary.feeders.keys()
    cut_off = (feeders if crashed else feeders & summary.gone_at.keys()) - summary.signed_off
    doubted = set(map(node_of, cut_off | summary.met_unnamed_starts))
    starts = Counter(node for life in summary.incarnations.values() for node in {*map(node_of, life.feeders)})
    nodes = sorted({*map(node_of, feeders), *starts, *doubted})
    return [
        *(NodeStarts(node, starts[node], node in doubted) for node in nodes),
        NodeStarts(None, None, True),
    ]
