"""Remembers that the weights have overflowed, until training has got over that. It is a fold of the ledger.

The first commit after the restore is due at once, and so shows nothing. The second has an interval behind it.
"""

from msgspec import Struct

from headrace.core.stored.records import Commit, Entry, EventBatch, Version

SOUND_COMMITS = 2


class OverflowRecord(Struct, array_like=True):
    committed: int = -1  # the latest checkpoint's version
    kept: int | None = None  # what that was at the latest overflow, unless training has got over it
    commits_since: int = 0

    def enter(self, entry: Entry) -> None:
        if isinstance(entry, EventBatch) and entry.counts.get("overflowed"):
            self.kept, self.commits_since = self.committed, 0
        elif isinstance(entry, Commit):
            self.committed, self.commits_since = entry.file.number, self.commits_since + 1
            self.kept = self.kept if self.commits_since < SOUND_COMMITS else None
        elif isinstance(entry, Version) and entry.decision.is_first_weights:  # as by a retrain
            self.kept = None
