"""A rank's step that is held out is in no gradient, and the held-out losses are those that were scored."""

import math
from collections import defaultdict
from collections.abc import Iterator
from itertools import combinations

from observer import records
from observer.claims import Claims
from observer.history import History
from observer.truth import Truth

SIGMAS = 6
MOST_STRETCHES_OFF = 1.5  # a sound draw is seldom further off, though at a share of 0.1 it can be by 1.8
FAIR_TRIAL = 400  # versions, within which some must have been evaluated


def steps(history: History, claims: Claims) -> set[tuple[int, int]]:
    """The (rank, step)s that were scored, or that the ledger calls held out."""
    scored = {(s[0], s[2]) for _, scored in history.of(records.Evaluated) for s in scored.samples}
    return scored | {
        (lot[0], lot[2])
        for lot, fates in claims.fates.items()
        for fate, _ in fates
        if fate.state == "held_out"
    }


def check(history: History, claims: Claims, truth: Truth) -> Iterator[str]:
    held = steps(history, claims)
    on_any_rank = {step for _, step in held}  # the ranks are one simulation's, and so share halos
    for offer in history.offers.values():
        if leaked := [s for s in offer.offered.fresh + offer.offered.replayed if s[2] in on_any_rank]:
            yield f"the gradient of {offer} had {leaked}, whose steps are held out"
    yield from _losses(history, claims)
    if claims.closed:
        yield from _fates(history, claims)
        yield from _share(history, claims, held)


def _fates(history: History, claims: Claims) -> Iterator[str]:
    """The record of a held-out sample may die with its stager."""
    scored = defaultdict(set)
    for _, evaluated in history.of(records.Evaluated):
        for sample in evaluated.samples:
            scored[sample[:4]].add(sample[4])
    for lot, given in scored.items():
        for fate, indices in claims.fates.get(lot, []):
            excused = fate.state in ("held_out", "open") or fate.reason in ("lost", "link_lost")
            if not excused and given & set(indices):
                yield f"samples of {lot} were scored, but the ledger says {fate}"


def _share(history: History, claims: Claims, held: set[tuple[int, int]]) -> Iterator[str]:
    if history.setup is None:
        return
    share = history.setup.held_out_share
    staged = {(event.lot[0], event.lot[2]) for _, event in history.of(records.Staged)}
    found, due = len(held & staged), share * len(staged)
    # All ranks hold out the same stretches, and each whole, so a short run's count is coarse.
    stretch = history.setup.held_out_steps * len({rank for rank, _ in staged})
    if abs(found - due) > max(SIGMAS * math.sqrt(due * (1 - share)), MOST_STRETCHES_OFF * stretch):
        yield f"{found} of {len(staged)} staged steps were held out, where the share is {share}"
    if held and len(claims.versions) > FAIR_TRIAL and not claims.held_out_losses:
        yield f"none of {len(claims.versions)} versions has a held-out loss"


def _losses(history: History, claims: Claims) -> Iterator[str]:
    """A score may be lost on its way, so a loss is the mean of some of its version's."""
    if any(process.truncated for process in history.in_role("trainer")):
        return
    scores = defaultdict(list)
    for _, evaluated in history.of(records.Evaluated):
        scores[evaluated.version].append((evaluated.loss, len(evaluated.samples)))
    for version, (loss, samples) in claims.held_out_losses.items():
        subsets = (c for n in range(len(scores[version]), 0, -1) for c in combinations(scores[version], n))
        if not any(
            sum(n for _, n in subset) == samples
            and math.isclose(sum(score * n for score, n in subset) / samples, loss, rel_tol=1e-5)
            for subset in subsets
        ):
            yield f"version {version} has a held-out loss of {loss} on {samples}, not of {scores[version]}"
