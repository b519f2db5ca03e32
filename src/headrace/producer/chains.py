"""What a rank remembers of its unfinished windows, so that it copies their later steps and has room for them.

A *window* is a sample with its K targets, and a pair is the case K = 1. A *chain* is a run of a box's steps,
`target_after` apart, that unfinished windows link together. Each of its steps is copied once, however many
windows share it, and even if none of its own samples is kept. So the keep rate never breaks a window.

A chain holds up to K steps in the ring, and one more while a step arrives. It may begin only if the ring has
that much beside what other chains were promised. Otherwise the ring would fill with first steps, and leave no
room for any target.

If the ring is too small for all, boxes take turns, or those that began first would keep it for good. A chain
that has had its turn begins no more windows, and its room goes to one drawn from those that ask.

A row that is matched by id may move to any box. So a chain of such rows needs every put of its later steps.
"""

from collections import defaultdict
from random import Random
from typing import NamedTuple

from headrace.producer.order import Series, all_boxes
from headrace.ring.declaration import Cut

TURN_WINDOWS = 8  # a turn lasts for this many times K steps. Ending it costs the samples of K steps.

Box = tuple[str, int]  # a kind, and what a put shares with its targets and with no other put of its step


class Chain(NamedTuple):
    targets: int  # K
    nbytes: int  # of one step
    steps_left: int  # that its windows still need, counting the one that it waits for
    length: int  # its steps so far
    series: Series  # as which its last step was put
    ending: bool  # its turn is over, so its steps are copied only as targets
    by_id_after: int  # its `target_after` if its rows are matched by id, and else 0


class Chains:
    """One incarnation's."""

    def __init__(self, ring_bytes: int, ring_puts: int, random: Random) -> None:
        self._ring_bytes, self._ring_puts, self._random = ring_bytes, ring_puts, random
        self._least_cost = ring_bytes // ring_puts  # so that counting bytes also counts the ring's slots
        self._by_step: defaultdict[int, dict[Box, Chain]] = defaultdict(dict)  # that they wait for
        self._step = 0
        self.nbytes = 0  # that the chains may come to hold between steps
        self._cost_held = 0  # the same, as a cost
        self._promised = 0  # as that, but a chain that ends counts until the next step, when all may ask
        self._arriving = self._most_arriving = 0  # the cost of the chains' puts in this step, and in any
        self._puts = 0  # of this step, that are targets or ask to begin a chain
        self._rivals = 0  # those that are still expected to ask, going by the last step
        self._refused: set[Box] = set()  # the boxes that were refused in this step
        self._crowded_out: set[Box] = set()  # and in the last
        self.kinds_awaited_whole: set[str] = set()  # each of their puts in this step is a target

    def begin_step(self, step: int, ring_bytes: int) -> None:
        if ring_bytes != self._ring_bytes:
            self._ring_bytes, self._least_cost = ring_bytes, ring_bytes // self._ring_puts
            self.nbytes = self._cost_held = self._arriving = self._most_arriving = 0
            for chains in self._by_step.values():
                for chain in chains.values():
                    self._count(chain, +1)
        for missed in [due for due in self._by_step if due < step]:
            for box, chain in self._by_step.pop(missed).items():
                passed = -((missed - step) // chain.by_id_after) if chain.by_id_after else chain.steps_left
                if passed < chain.steps_left:  # its box has gone, but its rows may be in others
                    rest = chain._replace(steps_left=chain.steps_left - passed)
                    self._by_step[missed + passed * chain.by_id_after][box] = rest
                else:
                    self._count(chain, -1)
        by_box = self._by_step.get(step, {})
        self.kinds_awaited_whole = {kind for (kind, _), chain in by_box.items() if chain.by_id_after}
        due_now = by_box.values()
        self._step, self._promised = step, self._cost_held
        self._most_arriving = max(self._most_arriving, self._arriving) if self._promised else 0
        self._arriving = sum(self._cost(chain.nbytes) for chain in due_now)
        self._rivals, self._puts = self._puts - len(due_now), 0
        self._crowded_out, self._refused = self._refused, set()

    @property
    def due(self) -> int:
        """How many still wait for a put of this step."""
        return len(self._by_step.get(self._step, ()))

    @property
    def due_series(self) -> set[Series]:
        return {chain.series for chain in self._by_step.get(self._step, {}).values()}

    def targets_of(self, step: int) -> set[str]:
        """Before that step begins, as `Order` wants them."""
        by_id = {
            all_boxes(kind)
            for due, chains in self._by_step.items()
            if due <= step
            for (kind, _), chain in chains.items()
            if step in range(due, due + chain.steps_left * chain.by_id_after, chain.by_id_after or 1)
        }
        return by_id | {chain.series for chain in self._by_step.get(step, {}).values()}

    def awaits(self, box: Box) -> bool:
        return box[0] in self.kinds_awaited_whole or box in self._by_step.get(self._step, ())

    def take(self, box: Box, is_empty: bool) -> Chain | None:
        """The chain that waits for this put, if there is one. It ends unless it is passed to `extend`."""
        chain = self._by_step.get(self._step, {}).get(box)
        if chain is None or (is_empty and chain.by_id_after):  # as if its box had gone
            return None
        del self._by_step[self._step][box]
        self._count(chain, -1)
        self._puts += 1
        others_wait = len(self._crowded_out) > (box in self._crowded_out)
        if others_wait and chain.length >= TURN_WINDOWS * chain.targets:
            return chain._replace(ending=True)
        return chain

    def admit(self, box: Box, cut: Cut, nbytes: int, fits_now: bool) -> bool:
        """Whether a put that is nobody's target may begin a chain."""
        cost, targets = self._cost(nbytes), cut.later_steps
        if (targets + 1) * cost > self._ring_bytes:
            return False  # taking turns would not help it
        places = self._places(cost, targets) if fits_now else 0
        rivals, self._rivals, self._puts = max(1, self._rivals), self._rivals - 1, self._puts + 1
        # Selection sampling: each that asks has the same chance, wherever it comes in the step.
        if places >= rivals or (places and self._random.random() * rivals < places):
            self._promised += targets * cost
            self._arriving += cost
            return True
        self._refused.add(box)
        return False

    def _places(self, cost: int, targets: int) -> int:
        """How many more such chains fit: beside the largest step so far, and beside this one with them."""
        left = self._ring_bytes - self._promised
        beside_largest = (left - self._most_arriving) // (targets * cost)
        beside_this = (left - self._arriving) // ((targets + 1) * cost)
        return max(0, min(beside_largest, beside_this))

    def extend(
        self, box: Box, series: Series, cut: Cut, chain: Chain | None, nbytes: int, kept: bool
    ) -> None:
        """A put has been copied. `kept` says whether any of its own samples was, which begins a window."""
        after = cut.target_after if cut.id_field else 0
        chain = chain or Chain(cut.later_steps, nbytes, 1, 0, series, ending=False, by_id_after=after)
        if steps_left := (chain.targets if kept else chain.steps_left - 1):
            chain = Chain(chain.targets, nbytes, steps_left, chain.length + 1, series, chain.ending, after)
            self._by_step[self._step + cut.target_after][box] = chain
            self._count(chain, +1)

    def _cost(self, nbytes: int) -> int:
        return max(nbytes, self._least_cost)

    def _count(self, chain: Chain, sign: int) -> None:
        self.nbytes += sign * chain.targets * chain.nbytes
        self._cost_held += sign * chain.targets * self._cost(chain.nbytes)
