"""An *attempt* is what one incarnation of a rank has put, under a name that says which of two came first.

An incarnation's number is random, so that no two are ever alike. It cannot say what came before it. The
attempt can, and every block and saved label carries it. See journal/attempts.md.
"""

from msgspec import Struct

from headrace.core.bounds import Natural


class RankAttempt(Struct, frozen=True, array_like=True, gc=False):
    start: Natural = 0  # HEADRACE_START, or 0 if that was not set
    opened_us: Natural = 0  # the time of day at which its Producer was opened
    rewinds: Natural = 0  # of that Producer, before this attempt

    def is_told_from(self, other: "RankAttempt") -> bool:
        """By their starts' numbers. Only where those are equal or missing are clocks compared."""
        return self.start != other.start and self.start > 0 and other.start > 0

    def precedes(self, other: "RankAttempt") -> bool:
        if self.is_told_from(other):
            return self.start < other.start
        return (self.opened_us, self.rewinds) < (other.opened_us, other.rewinds)

    @property
    def successor(self) -> "RankAttempt":
        """The one that a rewind would begin."""
        return RankAttempt(self.start, self.opened_us, self.rewinds + 1)
