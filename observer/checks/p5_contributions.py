"""P5: a contribution is whole and rightly weighted in at most one version, and its trainer is told which."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from observer.claims import Claims
from observer.history import History, Offer
from observer.truth import Truth
from observer.witness import Key

FAIR_TRIAL = 200  # steps, within which a trainer that is half as fast must have contributed


def check(history: History, claims: Claims, truth: Truth) -> Iterator[str]:
    for version in sorted(truth.solutions):
        yield from _weights(history, truth, version)
    found_in = defaultdict(list)
    for version, members in sorted(truth.members.items()):
        for key in members:
            found_in[key].append(version)
    for key, offer in history.offers.items():
        yield from _fate(offer, found_in[key], truth)
    yield from _ledger(history, truth)
    owners = {(offer.offered.trainer, offer.process.started.token) for offer in history.offers.values()}
    for trainer, count in Counter(trainer for trainer, _ in owners).items():
        if count > 1:
            yield f"{count} processes had the id {trainer}"
    slow = defaultdict(list)
    for key, offer in history.offers.items():
        if offer.offered.slow:
            slow[str(offer.process)].append(bool(found_in[key]))
    for name, applied in slow.items():
        if len(applied) >= FAIR_TRIAL and not any(applied):
            yield f"{name}, half as fast as the rest, never contributed in {len(applied)} steps"


def _weights(history: History, truth: Truth, version: int) -> Iterator[str]:
    sizes: dict[Key | None, int] = dict(truth.claimed.get(version, []))
    sizes |= {key: history.offers[key].size for key in truth.members[version] & history.offers.keys()}
    total = sum(sizes[key] for key in truth.members[version])
    for solution in truth.solutions[version]:
        if solution is None or not truth.members[version]:
            yield f"the gradient of version {version} is not a sum of whole contributions"
            continue
        for key in truth.members[version]:
            has, due = solution.get(key, 0.0), sizes[key] / total
            if abs(has - due) > history.precision.coefficient:
                where = "" if len(truth.solutions[version]) == 1 else "a part of "
                offer = history.offers.get(key, key)
                yield f"{offer} weighs {has:.4f} in {where}version {version}, not {due:.4f}"


def _fate(offer: Offer, versions: list[int], truth: Truth) -> Iterator[str]:
    if len(versions) > 1:
        yield f"{offer} was applied more than once, in versions {versions}"
    elif versions and versions != [offer.offered.base + 1]:
        yield f"{offer} was computed on version {offer.offered.base}, but is in {versions[0]}"
    if versions and offer.offered.poisoned:
        yield f"{offer} was not finite, but is in version {versions[0]}"
    outcome = offer.outcome
    if outcome is None:
        return
    if outcome.number != offer.offered.number:
        yield f"{offer} was numbered {outcome.number}"
    # A gradient that cannot count is not looked at. Either answer is true of it.
    if offer.offered.poisoned and outcome.status not in ("refused", *["missed"] * offer.is_outdated):
        yield f"{offer} was not finite, but was told {outcome.status}"
    if outcome.status == "refused" and not (offer.offered.poisoned or offer.tampered):
        yield f"{offer} was refused, though nothing was wrong with it"
    if outcome.status != "applied":
        if versions:
            yield f"{offer} was told {outcome.status}, but is in version {versions[0]}"
    elif outcome.version not in versions:
        yield f"{offer} was told that it is in version {outcome.version}, but is in {versions or 'none'}"
    elif outcome.holds < outcome.version:
        yield f"{offer} was applied in version {outcome.version}, but left the model at {outcome.holds}"


def _ledger(history: History, truth: Truth) -> Iterator[str]:
    for version, named in truth.claimed.items():
        keys = [key for key, _ in named]
        if any(key not in history.offers and key not in truth.unrecorded for key in keys):
            yield f"the ledger puts a contribution that nobody offered in version {version}"
        elif sorted(keys) != sorted(truth.members[version]):
            yield f"the ledger puts {sorted(keys)} in version {version}, not {sorted(truth.members[version])}"
        for key, samples in named:
            if key in history.offers and samples != history.offers[key].size:
                yield f"the ledger counts {samples} samples in {history.offers[key]}"
