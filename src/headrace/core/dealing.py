"""Deals a team's samples to its trainers by their bytes.

The stager asks whether a batch can be dealt within each trainer's limits, and the team then deals it. So this
is in neither's package.
"""

import heapq
from collections.abc import Sequence


def deal_by_bytes(sizes: Sequence[int], shares: int, most_samples: int) -> list[list[int]]:
    """Each share's samples, by place. The largest goes first, each to the lightest share that is not full."""
    hands: list[list[int]] = [[] for _ in range(shares)]
    most_samples = max(most_samples, -(-len(sizes) // shares))
    open_shares = [(0, 0, share) for share in range(shares)]
    for place in sorted(range(len(sizes)), key=lambda place: -sizes[place]):
        nbytes, count, share = heapq.heappop(open_shares)
        hands[share].append(place)
        if count + 1 < most_samples:
            heapq.heappush(open_shares, (nbytes + sizes[place], count + 1, share))
    return [*map(sorted, hands)]


def are_within(hands: Sequence[Sequence[int]], sizes: Sequence[int], max_bytes: int) -> bool:
    """A sample that is larger than the limit comes alone."""
    return all(len(hand) < 2 or sum(sizes[place] for place in hand) <= max_bytes for hand in hands)


def dealable(sizes: Sequence[int], shares: int, most_samples: int, max_bytes: int) -> int:
    """How many of the first samples can be dealt within each share's limits."""
    sure, too_many, tried = min(shares, len(sizes)), len(sizes) + 1, len(sizes)
    while sure < tried:
        if are_within(deal_by_bytes(sizes[:tried], shares, most_samples), sizes, max_bytes):
            sure = tried
        else:
            too_many = tried
        tried = (sure + too_many) // 2
    return sure
