"""The live run, as `headrace.status` shows it. docs/api.md lists the keys."""

from typing import Any

from headrace.keeper.feeders import Feeders
from headrace.keeper.orders import Orders
from headrace.keeper.roster import Roster
from headrace.keeper.rounds import Rounds
from headrace.keeper.scribe import Scribe


def describe(
    scribe: Scribe, roster: Roster, rounds: Rounds, orders: Orders, feeders: Feeders
) -> dict[str, Any]:
    assert scribe.published is not None
    head, commit = scribe.head, scribe.published.head.commit
    owners = rounds.routes.owners if rounds.routes else set()

    def stager(member: int) -> dict[str, Any]:
        seen = roster.seen[member]
        return {
            "name": seen.member.name,
            "quiet": member in rounds.quiet,
            "head": member in orders.links,
            "reducer": member in owners,
            "trainers": seen.status.trainers if seen.status else 0,
            "fill": seen.status.fill if seen.status else 0.0,
        }

    return {
        "phase": scribe.published.head.phase.value,
        "version": rounds.version,
        "committed": commit.file.number if commit else -1,
        "loss": head.decision.loss if head.decision and head.decision.restores is None else None,
        **scribe.books.figures(),
        "max_block_ms": feeders.blocked_ms,
        "keeper": head.keeper,
        "keep_rate": feeders.keep_rate,
        "trainers": sum(status.active for status in rounds.statuses()),
        "feeders": len(feeders.reports),
        "ranks": feeders.open_ranks,
        "groups": [[stager(member.id) for member in group] for group in rounds.layout.groups],
    }
