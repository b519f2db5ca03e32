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
    counts, head, commit = scribe.books.counts, scribe.head, scribe.published.head.commit
    dropped = {key.partition("/")[2]: n for key, n in counts.items() if key.startswith("dropped/") and n}
    offered, used = counts.get("offered", 0), counts.get("used", 0)
    held_out, score = counts.get("held_out", 0), scribe.books.score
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
        "held_out_loss": score.loss if score else None,
        "held_out_version": score.version if score else -1,
        "samples": {
            "offered": offered,
            "staged": counts.get("staged", 0),
            "used": used,
            "held_out": held_out,
            "in_flight": max(0, offered - used - held_out - sum(dropped.values())),
            "dropped": dropped,
        },
        "skipped_steps": counts.get("skipped_steps", 0),
        "max_block_ms": feeders.blocked_ms,
        "keeper": head.keeper,
        "keep_rate": feeders.throttle.rate,
        "trainers": sum(status.active for status in rounds.statuses()),
        "feeders": len(feeders.reports),
        "ranks": feeders.open_ranks,
        "groups": [[stager(member.id) for member in group] for group in rounds.layout.groups],
    }
