"""The promises that the job implies. Those seen through the operating system are recorded by `watch`."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator

from observer import records
from observer.checks import declared, held_out
from observer.claims import Claims
from observer.history import History
from observer.truth import Truth

MEMORY_BYTES = 400 << 20  # for a role, with the small buffers of `run.SETTINGS`
TRAINER_MEMORY_BYTES = 900 << 20  # most of which is PyTorch
SIGMAS = 6


def intact(history: History, claims: Claims, truth: Truth) -> Iterator[str]:
    for process, damaged in history.of(records.Damaged):
        yield f"{process} was given wrong samples: {damaged.what}"
    lives = defaultdict(set)
    for lot, puts in history.puts.items():
        lives[lot[:2]] |= {asked.life for asked, _ in puts}
    for _, saw in history.of(records.SawLife):
        lives[saw.rank, saw.incarnation].add(saw.life)
    for (rank, incarnation), found in lives.items():
        if len(found) > 1:
            yield f"incarnation {incarnation} of rank {rank} covers {len(found)} different pasts"
    kept = {lot: set(puts[0][1].kept_indices) for lot, puts in history.puts.items()}
    for offer in history.offers.values():
        for sample in offer.offered.fresh + offer.offered.replayed:
            if sample[:4] in kept and sample[4] not in kept[sample[:4]]:
                yield f"{offer} was given {sample}, which its receipt says was not kept"


def unbiased(history: History, claims: Claims, truth: Truth) -> Iterator[str]:
    """Position in a put stands for space, and must never matter.

    An outage may favour a rank or a kind, but then the report of bias must show it.
    """
    by_position, by_source = defaultdict(Counter), defaultdict(Counter)
    held = held_out.steps(history, claims)
    for lot, [(asked, _), *_] in history.puts.items():
        # What shares a state with a held-out pair may not be trained on either.
        if not held.isdisjoint({(lot[0], lot[2]), *declared.gives_way_to(history, lot)}):
            continue
        half = asked.count // 2
        for index in range(2 * half):
            used = bool(truth.used_in((*lot, index)))
            by_position["first" if index < half else "second"][used] += 1
            by_source[lot[0], lot[3]][used] += 1
    first, second = by_position["first"][True], by_position["second"][True]
    if abs(first - second) > SIGMAS * math.sqrt(first + second):
        yield f"{first} samples were used from the first halves of puts, and {second} from the second"
    if history.faultless and first + second:
        share = (first + second) / sum(counts.total() for counts in by_source.values())
        for source, counts in by_source.items():
            due = share * counts.total()
            if abs(counts[True] - due) > 0.2 * due + SIGMAS * math.sqrt(due):
                yield f"{counts[True]} samples of {source} were used, where its share is {due:.0f}"
    if claims.closed:
        yield from _bias_is_reported(history, claims)


def _bias_is_reported(history: History, claims: Claims) -> Iterator[str]:
    """P2 holds the fates to the witnesses.

    A lot in an open range that was never marked staged may have no share on record, and be left out whole.
    """
    staged = {event.lot for _, event in history.of(records.Staged)}
    used, excusable = Counter(), defaultdict(lambda: {0})
    for lot, fates in claims.fates.items():
        source = lot[0], lot[3]
        count = sum(len(indices) for fate, indices in fates if fate.state == "used")
        used[source] += count
        if claims.in_open_range(lot) and lot not in staged:
            for part in _used_by_box(history, lot, fates) or [count]:
                excusable[source] |= {left_out + part for left_out in excusable[source]}
    for source in used.keys() | claims.used_by_source.keys():
        told = claims.used_by_source.get(source, 0)
        if used[source] - told not in excusable[source]:
            yield f"{used[source]} samples of {source} were used, but the report of bias says {told}"


def _used_by_box(history: History, lot: records.Lot, fates: list) -> list[int]:
    """Each box has its own record of its share. Empty for a kind that is put once a step."""
    used = [index for fate, indices in fates if fate.state == "used" for index in indices]
    return [sum(0 <= i - box.first < box.count for i in used) for box, _ in history.boxes.get(lot, [])]


def bounded(history: History, claims: Claims, truth: Truth) -> Iterator[str]:
    for _, finding in (*history.of(records.Litter), *history.of(records.Grew)):
        yield finding.what
    for _, usage in history.of(records.Usage):
        if usage.sockets > 32 + 16 * math.sqrt(history.setup.nodes):
            yield f"{usage.name} had {usage.sockets} sockets, among {history.setup.nodes} nodes"
        if usage.memory_bytes > (TRAINER_MEMORY_BYTES if usage.name.startswith("trainer") else MEMORY_BYTES):
            yield f"{usage.name} grew to {usage.memory_bytes >> 20} MiB"


def recovers(history: History, claims: Claims, truth: Truth) -> Iterator[str]:
    for _, stuck in history.of(records.Stuck):
        yield stuck.what
    for process in history.in_role("trainer"):
        for raised in process.of(records.Raised):
            yield f"{process} was raised into: {raised.error}"
    if not truth.solutions:
        yield "no trainer ever applied an update"
