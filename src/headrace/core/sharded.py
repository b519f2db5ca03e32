"""A dictionary for millions of keys that never stands still for long, as it is kept in many small ones.

A plain one copies all of itself in the call that makes it grow, which takes 40 ms or more at 700,000 keys.
Those that have a key for each block all reach that size together. Stagers and transports both have some.
"""

from collections.abc import Iterable
from typing import Generic, TypeVar

K = TypeVar("K")
V = TypeVar("V")

SHARDS = 61  # a prime, since addresses and offsets are multiples of a power of two


class ShardedDict(Generic[K, V]):
    """It has no order, so it cannot be walked."""

    __slots__ = ("_shards",)

    def __init__(self) -> None:
        self._shards: list[dict[K, V]] = [{} for _ in range(SHARDS)]

    def __contains__(self, key: K) -> bool:
        return key in self._shards[hash(key) % SHARDS]

    def __getitem__(self, key: K) -> V:
        return self._shards[hash(key) % SHARDS][key]

    def __setitem__(self, key: K, value: V) -> None:
        self._shards[hash(key) % SHARDS][key] = value

    def get(self, key: K) -> V | None:
        return self._shards[hash(key) % SHARDS].get(key)

    def pop(self, key: K) -> V:
        return self._shards[hash(key) % SHARDS].pop(key)

    def update(self, items: Iterable[tuple[K, V]]) -> None:
        shards = self._shards
        for key, value in items:
            shards[hash(key) % SHARDS][key] = value
