"""What became of each member of an ensemble, and of its samples."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Mapping
from typing import NamedTuple

from pyroaring import BitMap

from headrace.core.samples import MAX_COUNT, PutId
from headrace.core.settings.config import Config
from headrace.core.settings.ensemble import RankStates, members_by_state
from headrace.core.stored.forgetting import Forgetting, ForgottenSteps
from headrace.core.stored.records import Reason
from headrace.ledger.fates import Fate, JudgedSpans
from headrace.ledger.fold import Incarnation, Summary

FINAL_STATES = ("used", "held_out", "dropped")
# A sample that was dropped for one of these was meant to be trained on.
MISHAPS = (Reason.RUN_ENDED, Reason.LINK_LOST, Reason.LOST, Reason.ROLLED_BACK)


class EnsembleMember(NamedTuple):
    member: int
    state: str  # waiting, running, finished, failed or unknown; or not_offered, to a run attached since
    offered: int  # samples, as are the rest
    used: int
    held_out: int
    dropped: int


def rank_states(summary: Summary) -> RankStates:
    endings = {rank: life.ending for rank, life in summary.latest_lives().items() if 0 <= rank <= MAX_COUNT}
    ended = BitMap(rank for rank, how in endings.items() if how and how != "rewound")
    return RankStates(BitMap(endings) - ended, ended, BitMap(r for r in ended if endings[r] != "finished"))


def ensemble_members(
    config: Config, summary: Summary, batches: Iterable[JudgedSpans], gone_ranks: set[int]
) -> list[EnsembleMember]:
    """Every member that was declared or heard of, in order."""
    settings = config.simulation
    counts: defaultdict[int, Counter[str]] = defaultdict(Counter)
    for judged in batches:
        by_state = [_samples_by_put(judged, state) for state in FINAL_STATES]
        for put, *samples in zip(judged.claims.puts, *by_state, strict=True):
            counts[settings.member_of(put.rank)].update(
                dict(zip(FINAL_STATES, samples, strict=True)), offered=put.count
            )
    for (rank, _), life in summary.incarnations.items():
        for puts in life.unrecorded.values():
            counts[settings.member_of(rank)].update(offered=puts.samples, dropped=puts.samples)
    by_state_of_member = members_by_state(settings, rank_states(summary), gone_ranks)
    states = {member: state for state, members in by_state_of_member.items() for member in members}
    lives = summary.latest_lives().items()
    known = {settings.member_of(rank) for rank, life in lives if life.ending in ("aborted", "died")}
    states |= dict.fromkeys(set(by_state_of_member["failed"]) - known, "unknown")
    # Samples can reach the ledger though no record of their rank does.
    states |= {each: "running" for each in counts if states.get(each) in (None, "waiting", "not_offered")}
    return [
        EnsembleMember(member, state, *(counts[member][key] for key in ("offered", *FINAL_STATES)))
        for member, state in sorted(states.items())
    ]


def lives_since(summary: Summary, after_segment: Callable[[int], float]) -> dict[int, Incarnation]:
    """Each rank's latest incarnation, if that began after the segment that is given for the rank."""
    latest = summary.latest_lives()
    return {rank: life for rank, life in latest.items() if life.began_by > after_segment(rank)}


def complete_members(
    config: Config,
    summary: Summary,
    batches: Iterable[JudgedSpans],
    after_segment: Mapping[int, int],
    is_live: bool = False,
    is_forgotten: Callable[[PutId], bool] = lambda put: False,
) -> set[int]:
    """Those that there is no reason to run again, judged by what each put after its segment.

    All their ranks that were heard of closed their Producers, no sample met with a mishap, and unless there
    were none, some were trained on or held out. A rank that was not heard of need not have had a Producer,
    so it counts against its member only if a start of it was noted, or a feeder was lost since. A start
    that put nothing, as from a restart file at its last step, does not make up for earlier mishaps.
    If the training `is_live`, samples that are still on their way will be trained on. Forgotten samples
    count for nothing: their member would only put them again.
    """
    member_of = config.simulation.member_of

    def began_after(rank: int) -> float:
        return after_segment.get(member_of(rank), math.inf)

    lives = lives_since(summary, began_after)
    wanting = {member_of(rank) for rank, life in lives.items() if life.closed != "finished"}
    size, heard_of = config.simulation.ranks_per_member, set(map(member_of, lives))
    noted = {rank for rank, _ in summary.started}
    unfinished = summary.feeders.keys() - summary.signed_off
    lost_at = max((summary.gone_at.get(feeder, math.inf) for feeder in unfinished), default=-math.inf)
    for member in heard_of:
        unheard = {rank for rank in range(member * size, (member + 1) * size) if rank not in lives}
        if unheard and (lost_at > after_segment[member] or None in noted or unheard & noted):
            wanting.add(member)
    offering = {member_of(rank) for rank, life in lives.items() if life.unrecorded}
    of_use, missed_before = set[int](), set[int]()
    for judged in batches:
        missed = judged.samples_by_put((lambda fate: fate.reason in MISHAPS) if is_live else _was_missed)
        taken = judged.samples_by_put(lambda fate: fate.state in ("used", "held_out"))
        for put, put_missed, put_taken in zip(judged.claims.puts, missed, taken, strict=True):
            if (put_missed or not put_taken) and is_forgotten(put):
                continue
            life = summary.incarnations.get((put.rank, put.incarnation))
            if life and life.began_by > began_after(put.rank):
                for members, samples in ((offering, put.count), (wanting, put_missed), (of_use, put_taken)):
                    if samples:
                        members.add(member_of(put.rank))
            elif put_missed:
                missed_before.add(member_of(put.rank))
    return heard_of - wanting - (set() if is_live else offering - of_use) - (missed_before - offering)


def forgotten_puts(orders: Iterable[Forgetting], summary: Summary, reach: int) -> Callable[[PutId], bool]:
    """The ledger does not say which kinds have targets, so each put counts as reaching so many steps on."""
    steps = ForgottenSteps(orders)

    def is_forgotten(put: PutId) -> bool:
        life = summary.incarnations.get((put.rank, put.incarnation))
        return steps.has_window(put, life.attempt if life else None, 1, reach)

    return is_forgotten


def _was_missed(fate: Fate) -> bool:
    return fate.state not in FINAL_STATES or fate.reason in MISHAPS


def _samples_by_put(judged: JudgedSpans, state: str) -> list[int]:
    return judged.samples_by_put(lambda fate: fate.state == state)
