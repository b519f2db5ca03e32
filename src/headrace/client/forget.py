"""`headrace.forget`: works out from the ledger which lives are meant, and has the run forget their steps."""

import operator
import os
import sys
import time
from collections.abc import Mapping
from typing import NamedTuple

from headrace.client.client import GIVE_UP_S, reply_s, status_of
from headrace.core.errors import HeadraceError
from headrace.core.messages import Ask
from headrace.core.settings.run import Run
from headrace.core.stored.checkpoints import describe_checkpoints
from headrace.core.stored.forget_notes import write_note
from headrace.core.stored.forgetting import Forgetting, Lives
from headrace.core.stored.records import CommitPointer, Phase
from headrace.ledger.ledger import Ledger
from headrace.ledger.source import Source, refuse_successor
from headrace.transport.keepers import ask

POLL_S, TELL_EVERY_S = 0.1, 10.0
LAST_STEP = (1 << 62) - 1

Attempts = Mapping[tuple[int, int], tuple[int, int]]  # by rank and incarnation: the first and the last step


class ForgetReport(NamedTuple):
    """What `headrace.forget` has done.

    Attributes:
        is_live: Whether the stagers have done it. If not, those of the next job will, before they train.
        has_spared: Whether the steps had been done again, and that repeat was kept.
        first_use: The first version that was trained on the steps, or `None` if the weights have none of
            them. It is 0 if the ledger no longer says.
        retrain_from: If so, the `source` for `headrace.retrain` that mends the weights.
    """

    is_live: bool
    has_spared: bool
    first_use: int | None
    retrain_from: int | str | None


def forget(
    run_dir: str | os.PathLike[str] | None,
    first: int,
    last: int,
    *,
    member: int | None = None,
    current: bool = False,
) -> ForgetReport:
    """Take steps out of a run's buffers, later scores and later jobs. It cannot be undone.

    Args:
        run_dir: The run's directory, or `None` for `HEADRACE_RUN`. The run may be live or closed.
        first: The first of the steps. A pair or a window goes if any of its states is of one of them.
        last: The last.
        member: In an ensemble, whose steps they are.
        current: If the simulation has gone back and done the steps again, forget that repeat too.
    """
    first, last = operator.index(first), operator.index(last)
    if not 0 <= first <= last <= LAST_STEP:
        raise HeadraceError(f"Give steps from 0 on, the first before the last, not {first} to {last}.")
    refuse_successor(run := Run.open(run_dir))
    if (member is None) == bool(run.config.simulation.ranks_per_member):
        raise HeadraceError(
            "This run is an ensemble: say with --member whose steps these are."
            if member is None
            else "This run is no ensemble: leave --member out."
        )
    _tell_leader(run, ())  # so that the ledger has the latest rewind
    attempts = _attempts(Ledger.open(run.directory), last, member or 0)
    if not any(reached >= first for _, reached in attempts.values()):
        whose = "This run" if member is None else f"Member {member}"
        raise HeadraceError(f"{whose} has put none of the steps {first} to {last}: check their numbers.")
    lives, has_spared = lives_to_forget(attempts, first, current)
    write_note(run.directory, order := Forgetting.of(first, last, lives))
    is_live = _tell_leader(run, (order,))
    first_use = _first_use(Ledger.open(run.directory), order, status_of(run).get("window_steps", 0))
    source = None if first_use is None else _hold_sound_start(run, first_use, is_live)
    return ForgetReport(is_live, has_spared, first_use, source)


def lives_to_forget(attempts: Attempts, first: int, current: bool) -> tuple[list[Lives], bool]:
    """All of these, which are in order, but for a rank's last if it is a repeat. And whether one is."""
    by_rank: dict[int, list[tuple[int, int, int]]] = {}
    for (rank, incarnation), (began, reached) in attempts.items():
        by_rank.setdefault(rank, []).append((incarnation, began, reached))
    lives, has_spared = list[Lives](), False
    for rank, own in by_rank.items():
        is_repeat = not current and any(reached >= max(first, own[-1][1]) for _, _, reached in own[:-1])
        has_spared |= is_repeat
        for incarnation, _, _ in own[: len(own) - is_repeat]:
            follows = bool(lives) and lives[-1][::2] == (rank, incarnation - 1)
            lives.append((rank, lives.pop()[1] if follows else incarnation, incarnation))
    return lives, has_spared


def _attempts(ledger: Ledger, last: int, member: int) -> Attempts:
    """That member's lives which began by that step, each rank's in their order."""
    began: dict[tuple[int, int], int] = {}
    puts = (put for judged in ledger.judged(lambda step: step <= last) for put in judged.claims.puts)
    counted = ((each[:2], each.first_step) for each in ledger.unrecorded())
    for steps in (((put.rank, put.incarnation), put.step) for put in puts), counted:
        for life, step in steps:
            began[life] = min(step, began.get(life, step))
    lives, latest = ledger.summary.incarnations, ledger.summary.latest_lives()
    in_order = sorted(
        dict.fromkeys([*lives, *began]), key=lambda key: lives.get(key) is latest.get(key[0], 0)
    )
    return {
        key: (began[key], max(began[key], (lives[key].last_step or 0) if key in lives else 0))
        for key in in_order
        if began.get(key, last + 1) <= last and ledger.member_of(key[0]) == member
    }


def _tell_leader(run: Run, orders: tuple[Forgetting, ...]) -> bool:
    """Returns once they are carried out, and the ledger has what came before. False if the run is down."""
    heard_at, tell_at, done_by = time.monotonic(), time.monotonic() + TELL_EVERY_S, None
    while True:
        replies = ask(run, Ask(forget=orders), reply_s(unheard_s := time.monotonic() - heard_at))
        if answer := replies.answer:
            heard_at, segment = time.monotonic(), answer.pointer.segment
            if answer.pointer.phase is Phase.CLOSED:
                return False
            if not answer.status["is_forgetting"] and done_by is None:
                done_by = answer.files_by
            if done_by is not None and done_by <= (segment.number if segment else 0):
                return True
        elif not (replies.alive or replies.silent):
            return False
        elif replies.error or unheard_s > GIVE_UP_S:
            raise HeadraceError(
                replies.error
                or f"No keeper of {run.directory} is in charge: start the run's keepers, and try again."
            )
        if time.monotonic() > tell_at:
            print("Waiting for the stagers to forget those steps.", file=sys.stderr, flush=True)
            tell_at = time.monotonic() + TELL_EVERY_S
        time.sleep(POLL_S)


def _first_use(ledger: Ledger, order: Forgetting, reach: int) -> int | None:
    """The ledger does not say which kinds have targets, so all count from as far back as any reaches."""
    steps, by_rank, versions = range(order.first - reach, order.last + 1), dict[int, list[range]](), set()
    for rank, oldest, newest in order.lives:
        by_rank.setdefault(rank, []).append(range(oldest, newest + 1))
    for judged in ledger.judged(steps.__contains__):
        for place, put in enumerate(judged.claims.puts):
            if put.step in steps and any(put.incarnation in each for each in by_rank.get(put.rank, ())):
                versions |= {fate.version or 0 for _, _, fate in judged.spans(place) if fate.state == "used"}
    return min(versions, default=None)


def _hold_sound_start(run: Run, first_use: int, is_live: bool) -> int | str:
    """A live run thins its checkpoints at each commit, so it is asked to keep that one for a while."""
    source = _sound_start(Source.with_records(run, False, None).pointer, first_use)
    while is_live and isinstance(source, int):
        answer = ask(run, Ask(keep_checkpoint=source), reply_s(GIVE_UP_S)).answer
        if not answer or (left := _sound_start(answer.pointer, first_use)) == source:
            break
        source = left
    return source


def _sound_start(pointer: CommitPointer | None, first_use: int) -> int | str:
    sound = (each for each in describe_checkpoints(pointer, "") if not (each["undone"] or each["damaged"]))
    before = [each["version"] for each in sound if each["version"] < first_use]
    return int(max(before)) if before else "scratch"
