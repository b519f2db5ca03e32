"""The version that a replica holds, and how sure it is of that.

BLANK       it holds no version, and waits for a Load or a Keep
VERIFIED    it has the digest of its version, and no user code has run since that was taken
UNVERIFIED  user code has run. The next check makes it VERIFIED, or finds a change.
CHANGING    an update or a load is under way, or was interrupted: a change is then not the user's fault
"""

from dataclasses import dataclass
from enum import Enum, auto

MAX_LOADS = 8


class Integrity(Enum):
    BLANK = auto()
    VERIFIED = auto()
    UNVERIFIED = auto()
    CHANGING = auto()


@dataclass(slots=True)
class HeldVersion:
    state: int  # its digest
    version: int = -1
    integrity: Integrity = Integrity.BLANK
    furthest: int = -1  # later than `version` only once a copy has been put back
    newest: int = -1  # the latest version that is known to be decided
    loads: tuple[tuple[int, int], ...] = ()  # versions and digests, not known to be in the ledger yet

    @property
    def has_version(self) -> bool:
        return self.integrity is not Integrity.BLANK

    def distrust(self) -> None:
        if self.integrity is Integrity.VERIFIED:
            self.integrity = Integrity.UNVERIFIED

    def hear_of(self, version: int) -> None:
        self.newest = max(self.newest, version)

    def note_load(self) -> None:
        self.loads = (*self.loads, (self.version, self.state))[-MAX_LOADS:]
