"""The version that a trainer would leave with, and whether that is saved.

It is the latest that the trainer has held, or that has one of its gradients. Once the trainer has asked to
leave it goes no further, so that `close` returns with the very version that it waited for. The leader answers
its `Leave` (protocol/recovery/leavers.py). If no answer can come, as after the close, the trainer goes by the
commits that it has heard of, and failing that asks the ledger (trainer/loop/ending.py).
"""

from headrace.core.messages import Committed, Leave, LeaveAnswer, Message
from headrace.core.messages.trainers import VersionFate
from headrace.core.stored.records import run_in


class Departure:
    def __init__(self) -> None:
        self.is_under_way = False
        self.has_failed = False  # as in Leave
        self.version = self.committed = -1
        # The latest commit that came with a founding, of the run that it first heard of. The disk gives none.
        self.witnessed, self.founding = -1, 0
        self.state = 0  # its own digest of that version; 0 until it has applied that update
        self.fate: VersionFate | None = None  # the leader's answer
        self.restored_to = 0  # the checkpoint of the latest restore
        self._on_record: dict[int, int] = {}  # the digests of `version` and `committed`, if it has heard them
        self._told_saved = range(0)  # from the latest restore through the latest commit, as it last heard
        self._saved_through = -1  # its own versions up to this one are in a commit's history

    @property
    def is_outvoted(self) -> bool:
        """Another digest than its own is on record."""
        return self.fate == "outvoted" or self.state not in (0, self._on_record.get(self.version, self.state))

    @property
    def is_known_saved(self) -> bool:
        if self.fate == "saved" or self.state == self._on_record.get(self.committed):
            return True
        return self.version <= self._saved_through and self.state in (0, self._on_record.get(self.version))

    def may_be_undone(self, held: int) -> bool:
        """It knows of no commit that has this version, which it holds, in its history."""
        return self._saved_through < held

    def begin(self) -> list[Message]:
        self.is_under_way = True
        return self.request()

    def request(self) -> list[Message]:
        return [Leave(self.version, self.state, self.has_failed)] if self.is_under_way else []

    def aim_at(self, version: int, state: int = 0) -> list[Message]:
        self.version, self.state, self.fate = version, state, None
        self._note_if_saved()
        return self.request()

    def note_record(self, version: int, state: int) -> None:
        known = {**self._on_record, version: state}
        self._on_record = {each: known[each] for each in (self.version, self.committed) if each in known}

    def hear(self, news: Committed | LeaveAnswer) -> None:
        if isinstance(news, LeaveAnswer):
            if (news.version, news.state) == (self.version, self.state):
                self.fate = news.fate
            return
        if self.founding and run_in(news.founding) not in (0, run_in(self.founding)):
            return  # another run's commits save nothing of this trainer's
        self.committed = max(self.committed, news.version)
        if news.founding and news.version >= self.witnessed:
            self.witnessed, self.founding = news.version, news.founding
        if news.version == self.version:
            self._saved_through = max(self._saved_through, self.version)
        if news.state:
            self.note_record(news.version, news.state)
        if news.restore is not None and news.version >= 0:
            restored_at, self.restored_to = news.restore
            self._told_saved = range(restored_at, max(restored_at, news.version) + 1)
            self._note_if_saved()

    def _note_if_saved(self) -> None:
        if self.version in self._told_saved:
            self._saved_through = max(self._saved_through, self._told_saved[-1])
