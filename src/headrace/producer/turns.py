"""Which of a step's puts get a record in the ring, when not all can. The rest are only counted as dropped.

A refining mesh may come to have any number of boxes. Even a put that copies nothing takes time to plan for
and to record. So after a *crowded* step, with more puts than the ring has records for, each of its kinds is
*thinned*: only a part of its puts is looked at. Time, room and slots are shared among those alone.

clients/c/src/turns.c does the same.
"""

from collections.abc import Mapping
from random import Random
from typing import NamedTuple

from msgspec import Struct

from headrace.producer.chains import TURN_WINDOWS
from headrace.ring.declaration import Cut

TURN_STRIDE = 0.2360679774997898  # of a kind's puts. It never repeats, and most pairs keep both their turns.
CROWD_PUTS = 4096  # a step with more is crowded
THINNED_PUTS = 3700  # are left of it. The ring has slots for these, and for two tallies of each kind.
SPARED = 4  # no kind is thinned below its even part of those over this, so that a few probes all stay
MOST_PUTS = 5120  # that are looked at in any step. It leaves a thinned mesh room to grow.


class Turns(NamedTuple):
    """Which of a kind's puts in a step get a slot, when not all can. Otherwise the last boxes would never.

    They are consecutive, and go round the end, so the others are counted in at most two tallies. The place
    where they begin is random at first, and then moves on by TURN_STRIDE. If it were drawn afresh, a whole
    region would be lucky or not together, and it would take hundreds of steps to even that out.
    """

    puts: int
    first: int
    granted: int
    spares_targets: bool  # there are slots for all targets, beside those that are granted

    def include(self, earlier_puts: int) -> bool:
        return earlier_puts >= self.puts or (earlier_puts - self.first) % self.puts < self.granted


class Thinning(Struct, gc=False):
    """Which of a kind's puts are looked at. As in `Turns`, they are consecutive, and their place moves on."""

    point: float  # where they begin, from 0 to 1
    moved_in: int = 0  # the step in which it last moved
    puts: int = 0  # of the kind's latest step. Any beyond those go round again.
    first: int = 0
    granted: int = 0


# What a put leaves behind is hidden from Python's garbage collector. Thousands of objects would set off a
# full collection within the step, and that takes as long as the simulation's own lists make it.
class Earlier(Struct, gc=False):
    """A kind's puts so far in the present step."""

    puts: int = 0
    samples: int = 0
    looked_at: int = 0  # of those puts
    thinning: Thinning | None = None
    turns: Turns | None = None  # among those that are looked at, if the ring has too few slots for them

    def odds(self, is_paired: bool) -> float:
        """That the latest, which got a slot, had of that. For a paired one, slots count as room."""
        odds = min(1.0, self.thinning.granted / self.thinning.puts) if self.thinning else 1.0
        if self.turns and not is_paired and self.looked_at <= self.turns.puts:
            odds *= min(1.0, max(1, self.turns.granted) / self.turns.puts)
        return odds


class Crowds:
    def __init__(self, random: Random) -> None:
        self._random = random
        self._thinnings: dict[str, Thinning] = {}  # of the kinds whose latest step was crowded
        self._turn_points: dict[str, float] = {}  # by kind: where its turns last began, from 0 to 1
        self._looked_at = 0  # in this step
        self.counting_s = 0.0  # that this step has spent on the puts that it only counted
        self._last_counting_s = 0.0

    @property
    def expected_s(self) -> float:
        """What the next step should hold back for counting."""
        return self.counting_s or (self._last_counting_s if self._thinnings else 0.0)

    def end_step(self, kinds: Mapping[str, Earlier], time_share: float) -> None:
        """`time_share` is how much of the next step's time the counting will leave."""
        all_puts, thinned = sum(earlier.puts for earlier in kinds.values()), int(THINNED_PUTS * time_share)
        self._last_counting_s, self.counting_s, self._looked_at = self.expected_s, 0.0, 0
        for kind, earlier in kinds.items():
            if all_puts <= CROWD_PUTS:
                self._thinnings.pop(kind, None)
                continue
            thinning = self._thinnings.setdefault(kind, Thinning(self._random.random()))
            thinning.puts = earlier.puts
            thinning.granted = max(1, earlier.puts * thinned // all_puts, thinned // SPARED // len(kinds))

    def draw(self, kind: str, step: int, cut: Cut | None) -> Thinning | None:
        """For a kind's first put in a step.

        Windows need the same boxes in their later steps, so their place stays for a turn. Rows that are
        matched by id need every box, and are never thinned.
        """
        if (thinning := self._thinnings.get(kind)) is None or (cut and cut.id_field):
            return None
        turn_steps = TURN_WINDOWS * cut.later_steps * cut.target_after if cut else 0
        if not 0 <= step - thinning.moved_in < turn_steps:
            thinning.point, thinning.moved_in = (thinning.point + TURN_STRIDE) % 1, step
        thinning.first = int(thinning.point * thinning.puts)
        return thinning

    def draw_turns(self, kind: str, puts: int, all_puts: int, places: int, targets: int) -> Turns:
        """The ring has `places` for `all_puts`, of which so many are the kind's, and so many are targets."""
        spares_targets = targets <= places
        granted = -(-(places - targets * spares_targets) * puts // all_puts)
        point = self._turn_points.get(kind) or self._random.random()
        self._turn_points[kind] = point = (point + TURN_STRIDE) % 1
        return Turns(puts, int(point * puts), granted, spares_targets)

    def leaves_out(self, earlier: Earlier) -> bool:
        """Whether the kind's next put is only counted."""
        if (own := earlier.thinning) is not None and (earlier.puts - own.first) % own.puts >= own.granted:
            return True
        return self._looked_at >= MOST_PUTS

    def look_at(self, earlier: Earlier) -> None:
        earlier.looked_at += 1
        self._looked_at += 1
