"""What a rank remembers of its unfinished windows, so that it copies their later steps and has room for them.

A *window* is a sample with its K targets, and a pair is the case K = 1. A *chain* is a run of a box's steps,
`target_after` apart, that unfinished windows link together. Each of its steps is copied once, however many
windows share it, and even if none of its own samples is kept. So no draw ever breaks a window.

A chain holds up to K steps in the ring, and one more while a step arrives. It may begin only if the ring has
that much beside what other chains were promised. Otherwise the ring would fill with first steps, and leave no
room for any target.

A row that is matched by id may move to any box. So a chain of such rows needs every put of its later steps.
"""

from collections import defaultdict

from msgspec import Struct

from headrace.ring.declaration import Cut

Box = tuple[str, int]  # a kind, and what a put shares with its targets and with no other put of its step


class Chain(Struct, gc=False):
    targets: int  # K
    nbytes: int  # of one step
    took_s: float  # to put its last step
    steps_left: int  # that its windows still need, counting the one that it waits for
    by_id_after: int  # its `target_after` if its rows are matched by id, and else 0


class Amount(Struct, gc=False):
    puts: int = 0
    nbytes: int = 0
    seconds: float = 0.0

    def add(self, chain: Chain, steps: int) -> None:
        self.puts += steps
        self.nbytes += steps * chain.nbytes
        self.seconds += steps * chain.took_s


class Chains:
    """One incarnation's."""

    def __init__(self) -> None:
        self._by_step: defaultdict[int, dict[Box, Chain]] = defaultdict(dict)  # that they wait for
        self._step = 0
        self._waiting: dict[Box, Chain] = {}  # for this step
        self._kinds_awaited_whole: set[str] = set()  # each of their puts in this step is a target
        self.held = Amount()  # the most that they may hold between steps
        self.due = Amount()  # the targets that this step has yet to put. Other puts leave them what it takes.
        self._arriving = Amount()  # all of the chains' puts in this step

    def begin_step(self, step: int) -> None:
        for missed in [due for due in self._by_step if due < step]:
            for box, chain in self._by_step.pop(missed).items():
                passed = -((missed - step) // chain.by_id_after) if chain.by_id_after else chain.steps_left
                if passed < chain.steps_left:  # its box has gone, but its rows may be in others
                    chain.steps_left -= passed
                    self._by_step[missed + passed * chain.by_id_after][box] = chain
                else:
                    self.held.add(chain, -chain.targets)
        self._step, self._waiting = step, self._by_step.get(step, {})
        self._kinds_awaited_whole = {kind for (kind, _), chain in self._waiting.items() if chain.by_id_after}
        self.due = due = Amount()
        for chain in self._waiting.values():
            due.add(chain, 1)
        self._arriving = Amount(due.puts, due.nbytes)

    def awaits(self, box: Box) -> bool:
        return box[0] in self._kinds_awaited_whole or box in self._waiting

    def awaited(self, kind: str) -> set[int]:
        """A mesh's boxes that this step has yet to put as targets."""
        return {box for its_kind, box in self._waiting if its_kind == kind}

    def take(self, box: Box, is_empty: bool) -> Chain | None:
        """The chain that waits for this put, if there is one. It ends unless it is passed to `extend`."""
        if (chain := self._waiting.get(box)) is None:
            return None
        self.due.add(chain, -1)
        if is_empty and chain.by_id_after:  # as if its box had gone
            return None
        del self._waiting[box]
        self.held.add(chain, -chain.targets)
        return chain

    def has_room(self, cut: Cut, nbytes: int, ring_bytes: int, ring_puts: int) -> bool:
        """For one more chain, to its end."""
        steps, held, arriving = cut.later_steps + 1, self.held, self._arriving
        return (
            held.nbytes + arriving.nbytes + steps * nbytes <= ring_bytes
            and held.puts + arriving.puts + steps <= ring_puts
        )

    def extend(self, box: Box, cut: Cut, before: Chain | None, nbytes: int, took_s: float, kept: int) -> None:
        """A put has been copied. If any of its own samples was `kept`, that begins a window."""
        if steps_left := (cut.later_steps if kept else before.steps_left - 1 if before else 0):
            chain = Chain(
                cut.later_steps, nbytes, took_s, steps_left, cut.target_after if cut.id_field else 0
            )
            self._by_step[self._step + cut.target_after][box] = chain
            self.held.add(chain, chain.targets)
            if not before:
                self._arriving.add(chain, 1)
