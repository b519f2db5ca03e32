"""Holds each swap against the replicas that are alive at that moment, which no process of the run can see."""

from collections.abc import Iterator

from headrace.core.records import CommitPointer
from tests.simulator.training import TrainingLoop
from tests.simulator.truth import Truth
from tests.simulator.world import Broken


def check_swap(truth: Truth, old: CommitPointer, alive: dict[str, TrainingLoop], now: float) -> None:
    new = truth.pointer
    if old.decision is None or new.decision is None:
        return
    version, is_decided = old.decision.version, new.decision != old.decision
    if is_decided and new.decision.restores is not None:
        if new.commit and new.commit.overrules and _restored_at(truth, version) < new.decision.restores:
            _check_overruling(truth, new.decision.restores, new.commit.state)
        elif now < truth.undo_from:
            _check_restore(truth, version, new.decision.restores, alive)
    elif not old.state and (state := new.decision.base_state if is_decided else new.state) in truth.wrong:
        _check_wrong_state(truth, version, state, alive)


def _check_restore(truth: Truth, version: int, checkpoint: int, alive: dict[str, TrainingLoop]) -> None:
    """Replicas that are evenly split cannot be told apart, so then all of them go back."""
    if len(truth.computed.get(version, ())) > 1:
        return
    restored_at = _restored_at(truth, version)
    for earlier in range(max(checkpoint, restored_at) + 1, version):  # or one was built on, and then disputed
        on_record = truth.decided[earlier + 1].decision.base_state
        if len(truth.computed.get(earlier, ())) > 1 and truth.backers[earlier, on_record] == 1:
            return
    for name, held in _sound(truth, version, alive):
        if held > checkpoint:
            raise Broken("P4", f"version {held} was undone, though {name} was alive and held it")


def _check_overruling(truth: Truth, version: int, state: int) -> None:
    """All that is undone was built on another result for that version, which fewer replicas got."""
    after = truth.decided[version + 1].decision
    rival = 0 if after.restores is not None else truth.backers[version, after.base_state]
    if truth.backers[version, state] <= max(1, rival):
        raise Broken("P3", f"version {version} was overruled by no majority")


def _check_wrong_state(truth: Truth, version: int, state: int, alive: dict[str, TrainingLoop]) -> None:
    """One against one is a tie, which only waiting for every straggler could find."""
    sound = [name for name, _ in _sound(truth, version, alive)]
    if len(sound) > truth.wrong[state]:
        raise Broken("P3", f"a wrong step became version {version}, though {sound} were alive and sound")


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
