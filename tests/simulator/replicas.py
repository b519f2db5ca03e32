"""Holds each swap against the replicas that are alive at that moment, which no process of the run can see."""

import math
from collections.abc import Iterator

from headrace.core.stored.records import CommitPointer
from tests.simulator.model import digest_of
from tests.simulator.training import TrainingLoop
from tests.simulator.truth import Truth
from tests.simulator.world import Broken


def check_swap(truth: Truth, old: CommitPointer, alive: dict[str, TrainingLoop], now: float) -> None:
    new = truth.pointer
    if old.decision is None or new.decision is None:
        return
    version, is_decided = old.decision.version, new.decision != old.decision
    if is_decided and new.decision.main not in (0, old.decision.main):
        _check_main(old.decision.main, alive)
    if is_decided and new.decision.restores is not None:
        if now < truth.undo_from:
            _check_restore(truth, version, new.decision.restores, alive)
    elif not old.state and (new.decision.base_state if is_decided else new.state) in truth.wrong:
        raise Broken("P3", f"a wrong step became version {version}")


def _check_main(main: int, alive: dict[str, TrainingLoop]) -> None:
    """One that has left keeps its lease for good. Any other's has ended before the role moves."""
    for name, loop in alive.items():
        stager = getattr(loop._link.peer, "process", None) if loop._link else None  # None until it accepts
        is_linked = loop.id == main and loop._link is not None and (stager is None or stager.alive)
        if is_linked and loop._process.now() < loop.driver.lease_until < math.inf:
            raise Broken("G13", f"{name} was replaced as the main trainer while it held its lease")


def _check_restore(truth: Truth, version: int, checkpoint: int, alive: dict[str, TrainingLoop]) -> None:
    """A version that only one node holds is undone if nobody can confirm it, but no copy is passed over."""
    sound = dict(_sound(truth, version, alive))
    nodes = {alive[name].machine for name, held in sound.items() if held == version}
    is_on_record = any(each.state and each.decision.version == version for each in truth.pointers)
    _check_gone_back(truth, version, [alive[name] for name, held in sound.items() if held == version - 1])
    for name, held in sound.items():
        if held == version and len(nodes) == 1 and not is_on_record:
            copy = alive[name].replica.copy
            has_copy = copy is not None and digest_of(copy) == truth.decided[version].decision.base_state
            if not has_copy:
                held = checkpoint
            elif len(truth.computed.get(version, ())) > 1:  # with no rival, its repeat would have settled it
                held = version - 1
        if held > checkpoint:
            raise Broken("P4", f"version {held} was undone, though {name} was alive and held it")


def _check_gone_back(truth: Truth, version: int, loops: list[TrainingLoop]) -> None:
    """Replicas put their copies back before the restore, so what they hold does not show what it undoes."""
    repeats = [(loop.machine, loop.driver.machine._moves.repeats) for loop in loops if not loop.failures]
    nodes = {node for node, each in repeats if each.can_repeat(version)}
    is_confirmed = len(nodes) > 1 or any(each.is_repeated(version) for _, each in repeats)
    if is_confirmed and len(truth.computed.get(version, ())) == 1:
        raise Broken("P4", f"version {version} was undone, though two computations agreed and none differed")


def _restored_at(truth: Truth, version: int) -> int:
    restores = (v for v, each in truth.decided.items() if each.decision.restores is not None and v <= version)
    return max(restores, default=0)


def _sound(truth: Truth, version: int, alive: dict[str, TrainingLoop]) -> Iterator[tuple[str, int]]:
    """The trainers that hold a version which no restore has undone, with the right weights."""
    restored_at = _restored_at(truth, version)
    for name, loop in alive.items():
        held, state = loop.driver.version, loop.replica.digest()
        if loop.driver.machine.has_version and not loop.driver.dismissed and held > restored_at:
            after = truth.decided.get(held + 1) if held < version else None
            on_record = after.decision.base_state if after else 0
            is_right = state in truth.steps and state not in truth.wrong and not on_record
            if state == on_record or is_right:
                yield name, held
