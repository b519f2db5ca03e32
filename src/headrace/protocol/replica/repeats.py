"""What a replica knows of its copy of an earlier version, from which it can compute a step a second time.

A digest goes on record only when two computations agree (protocol/round/vote.py). So a replica copies its
state just before each update, in a run of any size. That state is on record, as the update's base. With the
copy it can repeat the step, or go back if the step, or the state since, has gone wrong. Peers cannot stand in
for it: they may all die together, and an update that raises does so on every one.
"""

from typing import NamedTuple

from headrace.core.messages import Update
from headrace.protocol.replica import replica_events as ev


class VersionState(NamedTuple):
    version: int
    state: int


class Repeats:
    def __init__(self) -> None:
        self._copy: VersionState | None = None
        self._result: VersionState | None = None  # of the first computation of the step from that copy
        self._is_repeated = False  # a second has given the same
        self._has_ever_repeated = False

    def before(self, update: Update) -> list[ev.ReplicaEffect]:
        decision = update.decision
        self._copy, self._result = VersionState(decision.version - 1, decision.base_state), None
        return [ev.KeepCopy()]

    def drop(self) -> list[ev.ReplicaEffect]:
        copy, self._copy, self._result = self._copy, None, None
        return [ev.DropCopy()] if copy else []

    def note_first(self, update: Update, state: int) -> bool:
        """The update has given this digest. Returns whether to repeat it at once.

        A trainer's first is always repeated, so that a step that is not reproducible is refused in any run.
        """
        version = update.decision.version
        if self._copy is None or self._copy.version != version - 1:
            return False
        self._result, self._is_repeated = VersionState(version, state), False
        return update.is_lone_step or not self._has_ever_repeated

    def note_second(self, state: int) -> bool:
        """Returns whether the two computations agree."""
        self._is_repeated = self._result is not None and self._result.state == state
        self._has_ever_repeated |= self._is_repeated
        return self._is_repeated

    def can_repeat(self, version: int) -> bool:
        """Whether it has computed this version, and has a copy of the one before."""
        return self._result is not None and self._result.version == version

    def is_repeated(self, version: int) -> bool:
        return self.can_repeat(version) and self._is_repeated

    def copy_for(self, version: int) -> VersionState | None:
        """The copy that a replica at this version can go back to, which is at most one version older."""
        return self._copy if self._copy and self._copy.version >= version - 1 else None
