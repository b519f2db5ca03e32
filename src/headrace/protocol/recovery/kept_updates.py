"""The updates since the last commit that have left a stager's log, from which a replay makes their versions.

Each is kept by two stagers, half the grid apart, so a run holds two copies however large it is. They take
turns by *stretches* of versions, so that one request fetches many small updates.

A committed one goes only when another takes its place. So the memory is touched once, and not after each
commit.
"""

from bisect import insort

from headrace.core.settings.memory_budget import LOG_BYTES
from headrace.core.stored.records import Decision
from headrace.protocol.effects import Buffer
from headrace.protocol.replica.session_events import RunFacts

STRETCH_BYTES, MOST_IN_A_STRETCH = LOG_BYTES // 32, 32

Entry = tuple[Decision, Buffer, int]  # with the token: see MeanArrived


class KeptUpdates:
    def __init__(self) -> None:
        self.entries: dict[int, Entry] = {}  # by version
        self._versions: list[int] = []  # of those, rising: the log lets updates go in another order
        self._ours: set[int] = set()  # those in the log that are to come here

    def note_arrival(self, version: int, run: RunFacts) -> None:
        """Stagers agree on whose turn it is only now, since their logs let it go at different times."""
        if not (run.routes and run.model):
            return
        present = [member for row in run.routes.present for member in row]
        stretch = version // min(MOST_IN_A_STRETCH, max(1, STRETCH_BYTES // max(1, run.model.nbytes)))
        if present and run.me in (present[(stretch + at) % len(present)] for at in (0, len(present) // 2)):
            self._ours.add(version)

    def offer(self, version: int, entry: Entry, run: RunFacts) -> None:
        """It has left the log. If there is no room the earlier ones stay, as a replay begins with those."""
        is_wanted = version in self._ours and version > run.committed and version not in self.entries
        self._ours.discard(version)
        if not is_wanted:
            return
        self.entries[version] = entry
        insort(self._versions, version)
        if self._versions[0] <= run.committed:
            del self.entries[self._versions.pop(0)]
        if len(self._versions) > run.budget.kept_updates:
            del self.entries[self._versions.pop()]
