"""P1: the simulation is never blocked for long nor raised into, and every drop is reported truly."""

from collections.abc import Iterator

from observer import records
from observer.claims import Claims
from observer.history import History
from observer.truth import Truth

LIMIT_MS = 500
LIGHT_LOAD = 0.3
ONLY_IN_A_RANK = ("deadline", "ring_full")


def check(history: History, claims: Claims, truth: Truth) -> Iterator[str]:
    for process, block in history.of(records.Blocked):
        if block.raw_ms - block.excused_ms > LIMIT_MS:
            yield f"{process} was blocked {block.raw_ms - block.excused_ms:.0f} ms in {block.what}"
    for process in history.in_role("rank"):
        for raised in process.of(records.Raised):
            yield f"{process} was raised into: {raised.error}"
    yield from _receipts(history)
    yield from _reasons(history, claims)
    if history.faultless and history.setup.overload <= LIGHT_LOAD and any(claims.totals["dropped"].values()):
        yield f"a light load with no faults dropped {claims.totals['dropped']}"


def _receipts(history: History) -> Iterator[str]:
    for lot, puts in history.puts.items():
        if len(puts) > 1:
            yield f"{len(puts)} puts were given the one identity {lot}"
        for asked, put in puts:
            if (lot[0], *lot[2:], put.offered) != (asked.rank, asked.step, asked.kind, asked.count):
                yield f"{asked} got a receipt for {put.offered} of {lot}"
            listed = put.kept_indices + [i for indices in put.dropped_indices.values() for i in indices]
            counted = {reason: len(indices) for reason, indices in put.dropped_indices.items()}
            if sorted(listed) != list(range(asked.count)):
                yield f"the receipt for {lot} does not list each sample once"
            if (put.kept, put.dropped) != (len(put.kept_indices), counted):
                yield f"the receipt for {lot} counts other samples than it lists"


def _reasons(history: History, claims: Claims) -> Iterator[str]:
    """The receipt knows at first hand what the rank dropped, and why."""
    for lot, [(_, put), *_] in history.puts.items():
        told = {index: reason for reason, indices in put.dropped_indices.items() for index in indices}
        for fate, indices in claims.fates.get(lot, []):
            if fate.state in ("open", "unaccounted") or (fate.state == "in_flight" and not claims.closed):
                continue  # P2 judges these
            if wrong := [i for i in indices if i in told and told[i] != fate.reason]:
                yield f"{len(wrong)} of {lot} were dropped as {told[wrong[0]]}, but the ledger says {fate}"
            if fate.reason in ONLY_IN_A_RANK and (kept := [i for i in indices if i not in told]):
                yield f"{len(kept)} of {lot} were kept by the rank, but the ledger says {fate}"
