"""What the live figures count as `lost` and `link_lost`, which nobody writes in a row.

The leader opens no event batch, so it keeps books by counts. A sample that has no fate yet is in one of two
places: a process's `holding`, or the *balance* of a link, which is what the sender says that it has let go,
less what the receiver says that it has got. The two ends report at different times, and a dead one never
does, so a balance may be negative. When every live process has reported, the books agree with the ledger's
rules in ledger/fates.py.
"""

from collections import Counter
from collections.abc import Iterable, Mapping

from msgspec import Struct
from msgspec.structs import replace

from headrace.core.event_buffer import MOST_PASSED_ON
from headrace.core.records import Batches, PartialSum, PassedOn, Reason

LOST, LINK_LOST = f"dropped/{Reason.LOST}", f"dropped/{Reason.LINK_LOST}"
MOST_WAYS_IN_A_VERSION = 256  # since it goes into etcd

LinkId = tuple[int, int, int]  # sender, receiver, and the sender's number for it


class Balance(Struct, array_like=True, gc=False):
    samples: int = 0
    doubted: int = 0  # how many were unanswered when the link broke
    changed_at: int = 0  # the segment

    def losses(self, sender_is_lost: bool, receiver_is_lost: bool) -> dict[str, int]:
        """What this link adds to the lost processes' holdings."""
        # The receiver died before it told of these. Or the sender did, and its holding still has them.
        if receiver_is_lost or (sender_is_lost and self.samples < 0):
            return {LOST: self.samples}
        return {LINK_LOST: max(0, min(self.samples, self.doubted))}


def pool_ways(ways: Iterable[PassedOn]) -> tuple[PassedOn, ...]:
    """For a partial sum. The leader must do no work for each block, so only the busiest ways are told."""
    samples: Counter[Batches] = Counter()
    for way in ways:
        samples[way.counted_in] += way.samples
    return tuple(PassedOn(*each) for each in samples.most_common(MOST_PASSED_ON))


def with_unfiled_ways(partials: list[PartialSum], durable: Mapping[int, int]) -> list[PartialSum]:
    """For a version. `durable` has each writer's last event batch that would outlive this leader."""
    kept, room = [], MOST_WAYS_IN_A_VERSION
    for partial in partials:
        ways = tuple(
            way
            for way in partial.passed_on[:room]
            if all(durable.get(writer, 0) < number for writer, number in way.counted_in)
        )
        room -= len(ways)
        kept.append(partial if ways == partial.passed_on else replace(partial, passed_on=ways))
    return kept
