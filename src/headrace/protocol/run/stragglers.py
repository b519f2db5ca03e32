"""The nodes for which the keepers stay after the close (I16).

A trainer whose stager misses the close reads the final version from a keeper's directory. One that sees none
can get it only from a keeper that is still up. So the keepers stay for such a node, if it was lost so lately
that the run would wait for it anyway. No other node makes a close any longer.
"""

FETCH_S = 10.0  # for the trainers of a node that has been told of the close to begin to read


class Stragglers:
    def __init__(self, wait_s: float) -> None:
        self._wait_s = wait_s
        self._until: dict[str, float] = {}  # by node
        self._told: set[str] = set()

    def lost(self, node: str, now: float) -> None:
        self._until = {each: self._until[each] for each in self.awaited(now)} | {node: now + self._wait_s}

    def is_back(self, node: str) -> None:
        self._until.pop(node, None)

    def told(self, node: str, now: float) -> None:
        if node in self.awaited(now) and node not in self._told:
            self._until[node] = now + FETCH_S
            self._told.add(node)

    def awaited(self, now: float) -> set[str]:
        return {node for node, until in self._until.items() if now < until}
