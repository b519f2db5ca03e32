"""Whether HEADRACE_START still says which of a rank's starts is the later.

It does not once the numbers have begun again: by hand after a launcher, or in another simulation to which the
run is attached. Earlier orders to forget would then hold for the new starts, and their calls for no old one.
The sign is a lower number that is both heard of later, and opened later by the clock. From then on the run's
orders go by the time of day alone.
"""

from msgspec import Struct
from msgspec.structs import replace

from headrace.core.attempts import RankAttempt
from headrace.core.stored.forgetting import NO_RANKS, pack_ranks, unpack_ranks

MOST_NUMBERS = 16  # the highest


class Numbering(Struct, array_like=True):
    seen: dict[int, tuple[bytes, int]] = {}  # by number: its ranks, and the time of the latest's opening
    has_gone_back: bool = False

    def note(self, number: int, ranks: bytes, opened_by_us: int) -> None:
        if number and not self.has_gone_back:
            known, latest_us = self.seen.get(number, (NO_RANKS, 0))
            self.seen[number] = (
                pack_ranks(unpack_ranks(known) | unpack_ranks(ranks)),
                max(latest_us, opened_by_us),
            )
            if len(self.seen) > MOST_NUMBERS:
                del self.seen[min(self.seen)]

    def goes_back(self, rank: int, attempt: RankAttempt) -> bool:
        """For an opening. It is true once at most."""
        higher = (each for number, each in self.seen.items() if 0 < attempt.start < number)
        if any(us < attempt.opened_us and rank in unpack_ranks(ranks) for ranks, us in higher):
            self.seen, self.has_gone_back = {}, True
            return True
        self.note(attempt.start, pack_ranks([rank]), attempt.opened_us)
        return False

    def trusted(self, attempt: RankAttempt) -> RankAttempt:
        """As an order is to name it."""
        return replace(attempt, start=0) if self.has_gone_back else attempt
