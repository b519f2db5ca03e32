"""Which ranks' calls of `forget` may share one order.

An order names the openings from one time to another, and so must not have two of one rank between those.
Under a number that is given once, no rank has two. But a rank may open a second Producer, and starts by hand
may have no number. So for each number the leader keeps the time since which no rank has opened twice.
"""

from msgspec import Struct
from pyroaring import BitMap

from headrace.core.attempts import RankAttempt
from headrace.core.stored.forgetting import NO_RANKS, pack_ranks

MOST_NUMBERS = 16  # the latest. The calls of an older start each get an order of their own.


class Wave(Struct, array_like=True):
    """Openings under one number, at most one for each rank."""

    ranks: bytes = NO_RANKS
    after_us: int = -1  # every earlier opening under that number was by this time
    earliest_us: int = 1 << 62
    latest_us: int = -1
    is_disordered: bool = False  # by the clocks, some rank's later opening came before its earlier


class Openings(Struct, array_like=True):
    waves: dict[int, Wave] = {}  # by HEADRACE_START

    def note(self, rank: int, attempt: RankAttempt) -> None:
        wave = self.waves[attempt.start] = self.waves.pop(attempt.start, Wave())
        if rank in (ranks := BitMap.deserialize(wave.ranks)):
            wave.is_disordered |= attempt.opened_us < wave.earliest_us
            ranks, wave.after_us, wave.earliest_us = BitMap(), wave.latest_us, attempt.opened_us
        wave.earliest_us = min(wave.earliest_us, attempt.opened_us)
        ranks.add(rank)
        wave.ranks, wave.latest_us = pack_ranks(ranks), max(wave.latest_us, attempt.opened_us)
        if len(self.waves) > MOST_NUMBERS:
            del self.waves[next(iter(self.waves))]

    def forget_numbers(self) -> None:
        """Later openings are noted as having none."""
        latest_us = max((wave.latest_us for wave in self.waves.values()), default=-1)
        self.waves = {0: Wave(after_us=latest_us, latest_us=latest_us)}

    def may_miss(self, caller: RankAttempt) -> bool:
        """Whether it may have come after attempts that it seems to precede."""
        wave = self.waves.get(caller.start)
        return wave is not None and wave.is_disordered and caller.opened_us <= wave.after_us

    def are_together(self, one: RankAttempt, other: RankAttempt) -> bool:
        """Whether no rank has opened twice from the one to the other."""
        wave = self.waves.get(one.start) if one.start == other.start else None
        return wave is not None and min(one.opened_us, other.opened_us) > wave.after_us
