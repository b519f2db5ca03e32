"""What the leader makes of all the keepers' heartbeats, its own included: which are sound, which are unwell,
and which have the latest commit.

A run goes on while a minority of keepers is lost, so nothing else would show that the next loss stops it. An
operator takes a second keeper down on the word `ok`, so that needs evidence from after the question. The
leader makes a swap for each question, and a keeper is `ok` only if it has passed a check that began with that
swap's commit pointer (keeper/self_check.py). A trouble is named only once it has lasted, or warnings would
flicker. Between the two, a keeper is `unknown`.
"""

from dataclasses import dataclass
from typing import Any

from headrace.core.messages import Heartbeat
from headrace.core.stored.records import Commit
from headrace.core.stored.redundancy import CommitCopies
from headrace.core.transfer.files import transfer_time_s
from headrace.protocol.log.peers import FRESH_S

GRACE_S = 3.0  # outlasts a pause of 2 s, and a keeper's restart
CHECK_EVERY_S = 1.0  # unasked
EVIDENCE_WITHIN_S = 0.4  # an answer waits no longer for it


@dataclass(slots=True)
class _Patient:
    heard_at: float
    well_at: float  # when it last told of no trouble
    level_at: float  # when it last passed a check, or had a trouble to account for that
    heartbeat: Heartbeat | None = None

    def has_passed(self, question: int) -> bool:
        return bool(self.heartbeat and self.heartbeat.copy.passed >= question)

    def has_heard(self, question: int) -> bool:
        return bool(self.heartbeat and self.heartbeat.pointer.serial >= question)

    @property
    def trouble(self) -> str:
        return self.heartbeat.copy.trouble if self.heartbeat else ""


class KeeperHealth:
    """For one term. `now` is by the clock of `Peers`, and a `question` is the serial of its swap."""

    def __init__(self, keepers: int, now: float) -> None:
        self._keepers = [_Patient(now, now, now) for _ in range(keepers)]

    def survey(self, heard: dict[int, tuple[Heartbeat, float]]) -> None:
        """`heard` has each keeper's last heartbeat and when it came."""
        for index, (heartbeat, at) in heard.items():
            keeper = self._keepers[index]
            has_moved = keeper.heartbeat is not None and heartbeat.copy.passed > keeper.heartbeat.copy.passed
            keeper.heartbeat, keeper.heard_at = heartbeat, max(at, keeper.heard_at)
            if not keeper.trouble:
                keeper.well_at = keeper.heard_at
            if has_moved or keeper.trouble:
                keeper.level_at = keeper.heard_at

    def awaits_evidence(self, question: int, commit: Commit | None, now: float) -> bool:
        """Whether a keeper that is in touch may be about to give some."""
        return any(
            not each.has_heard(question)
            or not (each.has_passed(question) or each.trouble or _lasting_trouble(each, commit, now))
            for each in self._keepers
            if each.heard_at > now - FRESH_S
        )

    def copies(self, commit: Commit | None, now: float, question: int = 0) -> CommitCopies | None:
        """A copy that cannot be read just now does not count, nor one unheard of since the question."""
        if commit is None:
            return None
        places = (
            each.heartbeat.copy.place
            for each in self._keepers
            if each.heartbeat and each.has_heard(question)
            if commit.file.digest in each.heartbeat.copy.checkpoints
            if _lasting_trouble(each, commit, now) not in ("silent", "disk_hung")
        )
        return CommitCopies(commit.file.number, tuple(places))

    def describe(self, question: int, commit: Commit | None, now: float) -> list[dict[str, Any]]:
        """As `headrace.status` has them."""

        def state_of(keeper: _Patient) -> str:
            if keeper.has_passed(question) and not keeper.trouble:
                return "ok"
            return _lasting_trouble(keeper, commit, now) or "unknown"

        return [{"index": index, "state": state_of(each)} for index, each in enumerate(self._keepers)]


def _lasting_trouble(keeper: _Patient, commit: Commit | None, now: float) -> str:
    if now > keeper.heard_at + GRACE_S:
        return "silent"
    if keeper.heard_at > keeper.well_at + GRACE_S:
        return keeper.trouble
    patience_s = GRACE_S + CHECK_EVERY_S + transfer_time_s(commit.file.nbytes if commit else 0)
    return "behind" if keeper.heard_at > keeper.level_at + patience_s else ""
