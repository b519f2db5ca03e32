"""Ensembles: many simulations, called *members*, that feed one run side by side or one after another.

The run numbers its ranks through all members: rank `r` of member `m` is `m * ranks_per_member + r`. So no
record and no message names a member, and identities, open ranges and the end of the stream need no rule of
their own. This module turns what is known of the ranks into what is shown of the members.
"""

from collections.abc import Iterable
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from pyroaring import BitMap

from headrace.core.settings.attachments import ended_before, finished_ranks
from headrace.core.settings.config import SimulationSettings
from headrace.core.settings.run import Run

MEMBER_VARIABLE, MEMBERS_VARIABLE = "HEADRACE_MEMBER", "HEADRACE_MEMBERS"
RANKS_FILE = "ensemble-ranks"  # of all members, as the last launcher that was given their number left it
MOST_LISTED = 32  # of the members in one state, in a status


class RankStates(NamedTuple):
    """By each rank's latest incarnation: see protocol/run/rank_order.py."""

    running: BitMap
    ended: BitMap
    failed: BitMap  # those of `ended` that aborted or died

    def pack(self) -> list[bytes]:
        return [BitMap(ranks).serialize() for ranks in self]

    @staticmethod
    def unpack(packed: list[bytes]) -> "RankStates":
        return RankStates(*map(BitMap.deserialize, packed))


def launched_ranks(run: Run, first: Path | None = None) -> int:
    """For an ensemble whose run.toml does not give its `ranks`. It is 0 if no launcher has, either.

    `first` is the directory of the run that launched the ensemble, if this one is attached to that.
    """
    try:
        return min(max(0, int(((first or run.directory) / RANKS_FILE).read_bytes())), (1 << 31) - 1)
    except (OSError, ValueError):
        return 0


def members_by_state(
    settings: SimulationSettings, ranks: RankStates, gone_ranks: Iterable[int]
) -> dict[str, BitMap]:
    """A member has failed if any of its ranks has, and is running from its first rank's start until then.

    The `gone_ranks` had finished when the run was attached.
    """
    size = settings.ranks_per_member

    def members_with(some: BitMap, at_least: int) -> BitMap:
        members, counts = np.unique(np.array(some.to_array(), np.int64) // size, return_counts=True)
        return BitMap(members[counts >= at_least].tolist())

    begun, failed = members_with(ranks.running | ranks.ended, 1), members_with(ranks.failed, 1)
    finished = members_with(ranks.ended, size) - failed
    gone = BitMap(rank // size for rank in gone_ranks) - begun
    return {
        **({"not_offered": gone} if gone else {}),
        "waiting": BitMap(range(settings.ranks // size)) - begun - gone,
        "running": begun - finished - failed,
        "finished": finished,
        "failed": failed,
    }


def members_in_answer(settings: SimulationSettings, ranks: RankStates) -> dict[str, Any]:
    """For a leader's status. The asker describes them, since that takes the run's directory."""
    return {"rank_states": ranks.pack()} if settings.ranks_per_member else {"members": None}


def describe_members(run: Run, ranks: RankStates) -> dict[str, Any] | None:
    """`members` in `headrace.status`: for each state, how many there are and the first few."""
    if not (settings := run.config.simulation).ranks_per_member:
        return None
    sets = members_by_state(settings, ranks, finished_ranks(ended_before(run.directory)))
    sets["held_out"] = BitMap(run.config.training.held_out_members)
    return {name: {"count": len(own), "first": list(own[:MOST_LISTED])} for name, own in sets.items()}
