"""Whether a benchmark's run kept its promises, and its workload's rules. The ledger is only a claim here.

A frozen workload has its own model, and millions of samples, so it is judged from the harness's keys.
Each check yields a sentence for each thing that it finds wrong.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise

import numpy as np

from benchmarks.harness.evidence import Evidence, join
from benchmarks.harness.figures import blocks_ms
from benchmarks.harness.samples import Contents, Keys, describe, key_part
from benchmarks.harness.trainer import batch_limits

MAX_BLOCK_MS = 500
BATCHES_BEFORE_REPLAY = 2  # a new trainer has nothing to replay yet
MOST_LISTED = 3  # of one check's findings


def failures(evidence: Evidence) -> list[str]:
    listed = []
    for check in (ending, blocking, intact, accounts, used_once, replicas, commits, fair_play):
        found = list(check(evidence))
        listed += [f"{check.__name__}: {text}" for text in found[:MOST_LISTED]]
        if len(found) > MOST_LISTED:
            listed.append(f"{check.__name__}: and {len(found) - MOST_LISTED} more")
    return listed


def ending(evidence: Evidence) -> Iterator[str]:
    if evidence.error or not evidence.claims.closed:
        yield f"the run did not close: {evidence.error or 'its ledger is open'}"
    for name in evidence.restarts():
        if name.startswith("trainer-"):
            yield f"{name} died, and no fault killed it"
    for violation in evidence.claims.audit:
        yield f"the audit says: {violation}"


def blocking(evidence: Evidence) -> Iterator[str]:
    if (longest := blocks_ms(evidence)[1].max()) > MAX_BLOCK_MS:
        yield f"a rank was blocked for {longest:.0f} ms in one step"
    for rank in evidence.ranks:
        if rank.calls[-1].step != evidence.workload.steps:
            yield f"{rank.name} did not finish its steps"


def intact(evidence: Evidence) -> Iterator[str]:
    for trainer in evidence.trainers:
        yield from (f"at {trainer.name}, {text}" for text in trainer.problems)
    delivered = join(offer.keys for offer in evidence.offers)
    real = np.isin(delivered, join(rank.kept for rank in evidence.ranks))
    yield from _none(delivered[~real], "were delivered, but no receipt has them as kept")
    incarnations = np.zeros(evidence.workload.simulation.ranks, np.uint64)
    for rank in evidence.ranks:
        incarnations[rank.rank] = rank.incarnation
    named = join(offer.incarnations for offer in evidence.offers)[real]
    wrong = named != incarnations[key_part(delivered[real], "rank")]
    yield from _none(delivered[real][wrong], "came under the wrong incarnation")


def accounts(evidence: Evidence) -> Iterator[str]:
    """Offered = used + dropped, as sets."""
    claims, offered = evidence.claims, evidence.offered
    settled = join([claims.used, claims.dropped])
    yield from _none(_repeats(settled), "have two fates")
    yield from _none(settled[~np.isin(settled, offered)], "are in the ledger, but were never offered")
    missing = offered[~np.isin(offered, settled)]
    if any(s.action == "kill" and s.names[0].startswith("feeder-") for s in evidence.strikes):
        heard_of = {rank for rank, _ in claims.incarnations}
        for rank, incarnation, from_step in claims.open_ranges:
            if not incarnation and rank in heard_of:
                continue  # no rank restarts here, so that range can excuse nothing
            missing = missing[(key_part(missing, "rank") != rank) | (key_part(missing, "step") < from_step)]
    yield from _none(missing, "were offered, but neither used nor dropped for a reason")
    if strangers := claims.incarnations - {(rank.rank, rank.incarnation) for rank in evidence.ranks}:
        yield f"the ledger has incarnations that never were: {sorted(strangers)[:MOST_LISTED]}"


def used_once(evidence: Evidence) -> Iterator[str]:
    """The ledger's contributions and used samples are those that the trainers saw applied."""
    claims, history = evidence.claims, evidence.claims.history
    listed = {}
    for version in claims.versions:
        for trainer, number, samples, _ in version.contributions:
            if (trainer, number) in listed:
                yield f"contribution {number} of trainer {trainer} is in two versions"
            listed[trainer, number] = (version.version, samples)
    keys, versions = [], []
    for offer in evidence.offers:
        version, samples = listed.pop((offer.trainer, offer.number), (None, offer.size))
        # Only for a trainer that died before it was told does the ledger's word stand alone.
        if samples != offer.size or (offer.step and offer.version != version):
            yield (
                f"trainer {offer.trainer} saw contribution {offer.number}, of {offer.size} samples, "
                f"in version {offer.version}; the ledger has {samples} in version {version}"
            )
        if version in history:
            keys.append(offer.fresh_keys)
            versions.append(version)
    if listed:
        yield f"{len(listed)} contributions in the ledger were never made"
    seen, seen_in = join(keys), np.repeat(np.array(versions, np.int64), [len(part) for part in keys])
    yield from _none(_repeats(seen), "were applied twice as fresh")
    yield from _none(seen[~np.isin(seen, claims.used)], "were applied, but are not marked used")
    yield from _none(claims.used[~np.isin(claims.used, seen)], "are marked used, but were not applied")
    both, ours, theirs = np.intersect1d(seen, claims.used, return_indices=True)
    yield from _none(both[seen_in[ours] != claims.used_in[theirs]], "are marked used in the wrong version")


def replicas(evidence: Evidence) -> Iterator[str]:
    """Versions are gapless, and each names one set of weights."""
    numbers = [version.version for version in evidence.claims.versions]
    if numbers != list(range(len(numbers))):
        yield "the ledger's versions have a gap"
    states = defaultdict(set)
    for trainer in evidence.trainers:
        for before, after in pairwise(trainer.moves):
            if after.how != "load" and after.version != before.version + 1:
                yield f"{trainer.name} went from version {before.version} to {after.version} with no load"
        for weights in trainer.weights:
            if weights.version >= 0:
                states[weights.version].add((weights.digest, weights.updates))
    for version, distinct in sorted(states.items()):
        if len(distinct) > 1:
            yield f"trainers held {len(distinct)} different states at version {version}"


def commits(evidence: Evidence) -> Iterator[str]:
    """The final checkpoint is the trainers' last version, with as many updates as the ledger claims."""
    claims, workload = evidence.claims, evidence.workload
    latest = max((move.version for trainer in evidence.trainers for move in trainer.moves), default=-1)
    if claims.committed < max(latest, 1):
        yield f"the final checkpoint is of version {claims.committed}, and training reached {latest}"
    held = {
        (w.digest, w.updates) for t in evidence.trainers for w in t.weights if w.version == claims.committed
    }
    history = claims.history
    updates = sum(1 for version in claims.versions if version.version in history and version.contributions)
    if held != {(claims.checkpoint_digest, updates)}:
        yield f"the final checkpoint is not what the trainers held after {updates} updates"
    if any(after < before for before, after in pairwise(claims.commits)):
        yield "a commit went backwards"
    if len(claims.commits) <= (workload.seconds - _idle_s(evidence)) // workload.training.checkpoint_every_s:
        yield f"there were only {len(claims.commits)} commits"


def _idle_s(evidence: Evidence) -> float:
    """How much of the window had every trainer dead, and so no new version to commit."""
    everybody = {trainer.name for trainer in evidence.trainers}
    idle_s, counted_to = 0.0, evidence.opens_at
    for strike in sorted(evidence.strikes, key=lambda strike: strike.began):
        if strike.action == "kill" and set(strike.names) == everybody:
            ended = min(strike.ended, evidence.opens_at + evidence.workload.seconds)
            idle_s += max(0.0, ended - max(strike.began, counted_to))
            counted_to = max(counted_to, ended)
    return idle_s


def fair_play(evidence: Evidence) -> Iterator[str]:
    """No goodput came from larger batches, less replay or a taste for large samples."""
    training, offers, counted = evidence.workload.training, evidence.offers, evidence.counted()
    contents, limits = Contents(evidence.workload), batch_limits(evidence.workload)
    for offer in offers:
        if not offer.size == len(offer.keys) <= limits["size"]:
            yield f"a batch of length {offer.size} held {len(offer.keys)} samples, capped at {limits['size']}"
        # A sample that is larger than the limit can only be trained on alone.
        if offer.size > 1 and (nbytes := contents.nbytes(offer.keys).sum()) > limits.get(
            "max_bytes", math.inf
        ):
            yield f"a batch held {nbytes} bytes, capped at {limits['max_bytes']}"
    excess: Counter[int] = Counter()
    for offer in counted:
        excess[offer.trainer] += int(offer.fresh.sum()) - math.ceil(offer.size * (1 - training.replay_share))
    batch = training.batch * (training.accumulate or 1)
    if sum(excess.values()) > len(excess) * BATCHES_BEFORE_REPLAY * batch * training.replay_share:
        yield f"{sum(excess.values())} fresh samples took places that were for replayed ones"
    replayed = join(offer.keys[~offer.fresh] for offer in offers)
    yield from _none(
        replayed[~np.isin(replayed, join(offer.fresh_keys for offer in offers))],
        "were replayed, but never fresh",
    )
    offered, used = contents.nbytes(evidence.offered), contents.nbytes(join(o.fresh_keys for o in counted))
    if len(used) and used.mean() > 1.01 * offered.mean() + 5 * offered.std() / math.sqrt(len(used)):
        yield f"used samples average {used.mean():.0f} bytes, and offered ones {offered.mean():.0f}"


def _repeats(keys: Keys) -> Keys:
    ordered = np.sort(keys)
    return np.extract(ordered[1:] == ordered[:-1], ordered[1:])


def _none(keys: Keys, complaint: str) -> Iterator[str]:
    if len(keys):
        yield f"{len(keys)} samples {complaint}, such as {describe(keys[0])}"
