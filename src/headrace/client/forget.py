"""`headrace.forget`: works out from the ledger which lives are meant, and has the run forget their steps."""

import operator
import os
import sys
import time
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from headrace.client.client import GIVE_UP_S, reply_s
from headrace.client.forget_orders import Life, plan_to_forget
from headrace.core.errors import HeadraceError
from headrace.core.messages import Ask
from headrace.core.settings.run import Run
from headrace.core.stored import migrations
from headrace.core.stored.checkpoints import describe_checkpoints
from headrace.core.stored.eras import Steps, united
from headrace.core.stored.forget_notes import write_note
from headrace.core.stored.forgetting import Forgetting
from headrace.core.stored.records import CommitPointer, Phase, Reason
from headrace.ledger.fates import Fate
from headrace.ledger.fold import Incarnation
from headrace.ledger.ledger import Ledger
from headrace.ledger.members import forgotten_puts
from headrace.ledger.reading import read_log_state
from headrace.ledger.source import Source, refuse_successor
from headrace.transport.keepers import ask

POLL_S, TELL_EVERY_S = 0.1, 10.0
LAST_STEP = (1 << 63) - 1
# A run that is down is read as crashed. Samples with these fates may yet be in a trainer's weights.
IN_DOUBT = (None, Reason.ROLLED_BACK, Reason.LOST, Reason.LINK_LOST)


class ForgetReport(NamedTuple):
    """What `headrace.forget` has done.

    Attributes:
        is_live: Whether the stagers have done it. If not, those of the next job will, before they train.
        has_spared: Whether some of the steps had been done again, and that repeat was kept.
        first_use: The first version that was trained on the steps, or `None` if the weights have none of
            them. It is 0 if the ledger no longer says.
        retrain_from: If so, the `source` for `headrace.retrain` that mends the weights.
        is_known: If not, `first_use` is only the first version that may have been trained on them.
        spared_steps: The first and last step of the repeat that was kept, or `None`.
        spared_ranks: Its ranks, as ranges that each have a first and a last.
    """

    is_live: bool
    has_spared: bool
    first_use: int | None
    retrain_from: int | str | None
    is_known: bool = True
    spared_steps: Steps | None = None
    spared_ranks: tuple[Steps, ...] = ()


def forget(
    run_dir: str | os.PathLike[str] | None,
    first: int,
    last: int,
    *,
    member: int | None = None,
    current: bool = False,
    close: int | None = None,
    at_hand: bool = False,
) -> ForgetReport:
    """Take steps out of a run's buffers, later scores and later jobs. It cannot be undone.

    Args:
        run_dir: The run's directory, or `None` for `HEADRACE_RUN`. The run may be live or closed.
        first: The first of the steps. A pair or a window goes if any of its states is of one of them.
        last: The last.
        member: In an ensemble, whose steps they are.
        current: If the simulation has gone back and done the steps again, forget that repeat too.
        close: As for `Ledger.open`, where some keepers' directories are out of sight.
        at_hand: Likewise.
    """
    first, last = operator.index(first), operator.index(last)
    if not 0 <= first <= last <= LAST_STEP:
        raise HeadraceError(
            f"Give steps from 0 to 2**63 - 1, the first before the last, not {first} to {last}."
        )
    refuse_successor(run := Run.open(run_dir))
    if (member is None) == bool(run.config.simulation.ranks_per_member):
        raise HeadraceError(
            "This run is an ensemble: say with --member whose steps these are."
            if member is None
            else "This run is no ensemble: leave --member out."
        )
    records = partial(Source.with_records, run, at_hand, close)
    _tell_leader(run, ())  # so that the ledger has the latest rewind
    lives = records().follow(partial(_lives, last, member or 0))
    if not any(life.began <= last and life.reached >= first for life in lives):
        whose = "This run" if member is None else f"Member {member}"
        raise HeadraceError(f"{whose} has put none of the steps {first} to {last}: check their numbers.")
    plan = plan_to_forget(lives, first, last, current)
    for order in plan.orders:
        write_note(run.directory, order)
    is_live = _tell_leader(run, tuple(plan.orders))
    first_use, is_known = records().follow(partial(_first_use, plan.orders, is_live))
    source = None if first_use is None else _hold_sound_start(run, records, first_use, is_live)
    ranks = united(((rank, rank) for rank in plan.spared_ranks), most=len(plan.spared_ranks))
    steps = plan.spared_steps
    return ForgetReport(is_live, bool(steps), first_use, source, is_known, steps, ranks if steps else ())


def _lives(last: int, member: int, source: Source) -> list[Life]:
    """That member's, each rank's latest last. Of one that began after that step, `began` says only so."""
    ledger, trusted = Ledger.of(source), read_log_state(source).forgetting.numbering.trusted
    began: dict[tuple[int, int], int] = {}
    puts = (put for judged in ledger.judged(lambda step: step <= last) for put in judged.claims.puts)
    counted = ((each[:2], each.first_step) for each in ledger.unrecorded())
    for steps in (((put.rank, put.incarnation), put.step) for put in puts), counted:
        for key, step in steps:
            began[key] = min(step, began.get(key, step))
    known, latest, lives = ledger.summary.incarnations, ledger.summary.latest_lives(), []
    for key in sorted(
        dict.fromkeys([*known, *began]), key=lambda key: known.get(key) is latest.get(key[0], 0)
    ):
        life, step = known.get(key) or Incarnation(), began.get(key, last + 1)
        if ledger.member_of(key[0]) == member:
            reached = max(step, life.last_step or 0)
            is_final = bool(life.ending) and life is latest.get(key[0])
            lives.append(
                Life(*key, step, reached, life.attempt and trusted(life.attempt), life.began_by, is_final)
            )
    return lives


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


def _first_use(orders: list[Forgetting], is_live: bool, source: Source) -> tuple[int | None, bool]:
    """With whether that is known. If not, it is the first version that may have been trained on the steps."""
    ledger, reach = Ledger.of(source), read_log_state(source).rewinds.reach
    first, last = min(order.first for order in orders), max(order.last for order in orders)
    is_named = forgotten_puts(orders, ledger.summary, reach)
    # Earlier formats do not say how far pairs reach, so any earlier step may have had these as targets.
    is_old = source.config.run.format < migrations.NOTES_REACH
    may_be_named = forgotten_puts(orders, ledger.summary, LAST_STEP)
    steps, is_down = range(0 if is_old else first - reach, last + 1), not (is_live or ledger.closed)
    sure, possible = set[int](), set[int]()
    for judged in ledger.judged(steps.__contains__):
        for place, put in enumerate(judged.claims.puts):
            if put.step not in steps:
                continue
            life = ledger.summary.incarnations.get((put.rank, put.incarnation))
            is_sure = is_named(put)
            if is_sure or (is_old and not (life and life.attempt) and may_be_named(put)):
                fates = [fate for _, _, fate in judged.spans(place)]
                (sure if is_sure else possible).update(f.version or 0 for f in fates if f.state == "used")
                if is_down and any(map(_may_be_in_weights, fates)):
                    possible.add(ledger.committed + 1)
    if source.doubts():
        possible.add(ledger.committed + 1)
    first_use = min(sure | possible, default=None)
    return first_use, first_use is None or first_use in sure


def _may_be_in_weights(fate: Fate) -> bool:
    return fate.state not in ("used", "held_out") and fate.reason in IN_DOUBT


def _hold_sound_start(run: Run, records: Callable[[], Source], first_use: int, is_live: bool) -> int | str:
    """A live run thins its checkpoints at each commit, so it is asked to keep that one for a while."""
    source = _sound_start(records().pointer, first_use)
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
