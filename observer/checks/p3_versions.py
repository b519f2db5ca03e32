"""P3: a version number names one bit pattern, and trainers move through the numbers without a gap.

Two sides of a partition that both advanced would show here as two patterns under one number.
"""

from collections.abc import Iterator

from observer.claims import Claims
from observer.history import History, Process
from observer.records import Moved, Offered, Stepped
from observer.truth import Truth


def check(history: History, claims: Claims, truth: Truth) -> Iterator[str]:
    for version, states in sorted(history.states.items()):
        if len(states) > 1:
            yield f"version {version} is " + " but ".join(f"{s} on {p}" for s, p in states.items())
    for version, moves in sorted(history.updates.items()):
        if "" in moves:
            yield f"a trainer was updated to version {version} with no step of its optimizer"
        elif len(moves) > 1:
            yield f"trainers applied {len(moves)} different gradients as version {version}"
    for process in history.in_role("trainer"):
        yield from _moves(process)
        if claims.closed:
            yield from _loads_are_recorded(process, claims)
    for version, members in truth.members.items():
        for offer in (history.offers[key] for key in members & history.offers.keys()):
            if offer.tampered and offer.offered.state not in history.states.get(offer.offered.base, ()):
                yield f"{offer} came from a corrupted replica, and was summed into version {version}"
    numbers = [v.version for v in claims.versions]
    if numbers and (numbers[0] > 1 or numbers != list(range(numbers[0], numbers[-1] + 1))):
        yield f"the ledger's {len(numbers)} versions, {numbers[0]} to {numbers[-1]}, have a gap or a repeat"
    if claims.closed and (unknown := history.states.keys() - {0, *numbers}):
        yield f"trainers held versions that the ledger lacks: {sorted(unknown)[:10]}"


def _moves(process: Process) -> Iterator[str]:
    held = None
    for event in process.events:
        if isinstance(event, Moved):
            if event.how == "update" and (held is None or event.version != held + 1):
                yield f"{process} was updated from version {held} to {event.version}"
            elif held is not None and event.version < held:
                yield f"{process} went back from version {held} to {event.version}"
            held = event.version
        elif isinstance(event, Offered | Stepped):
            says = event.base if isinstance(event, Offered) else event.holds
            if says != (held or 0):  # the trainer whose weights became version 0 has not moved
                yield f"{process} went from version {held} to {says} without saying so"
            held = says


def _loads_are_recorded(process: Process, claims: Claims) -> Iterator[str]:
    """Asked only of a load that led to a contribution, as a record may still be on its way in a crash."""
    names = {event.trainer for event in process.events if isinstance(event, Offered | Stepped)}
    loaded = None
    for event in process.events:
        if isinstance(event, Moved) and event.how == "load":
            loaded = event.version
        elif isinstance(event, Stepped) and event.status == "applied" and loaded:
            if not any((name, loaded) in claims.loads for name in names):
                yield f"{process} loaded version {loaded} and trained on, but the ledger has no such load"
            loaded = None
