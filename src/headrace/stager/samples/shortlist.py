"""Picks samples of like cost on all stagers, where batches are too small to be cut.

A stager draws samples as fairly as ever, and tells the leader which batches it could make. The leader names
a time (protocol/round/heavy.py), and the batch that is nearest to it is served.

Fresh samples wait on a *shortlist* for a round of their size. A replay that is drawn only leaves its size
class *owed* one, and a class may also be replayed before it is owed. So a choice costs no memory, and no
fresh sample waits to provide one. A class's *claim* is what is listed and owed of it. Rounds go to the
greatest claims of all stagers together, and each is bounded. So sizes keep their shares, in another order.
"""

from collections import Counter, defaultdict, deque
from dataclasses import replace
from itertools import combinations_with_replacement
from typing import NamedTuple

from headrace.protocol.replica.speed import Cost
from headrace.protocol.round.heavy import HEAVIER, IDLE_COST, nearest
from headrace.stager.samples.blocks import Draw
from headrace.stager.samples.replay_buffer import ReplayBuffer
from headrace.stager.samples.sizes import size_class

# For each trainer: see journal/huge-samples.md.
LENGTH = 16  # samples, if there are no replays to choose from
MOST_CLAIM = 128  # of a class, either way
MOST_BORROWED = 16  # by all classes together, while fresh samples are short
MOST_PASSED_OVER, PASSED_OVER_AT_THE_END = 64, 2  # batches, after which a sample is served in any case
URGENT_AFTER = 8  # batches, for each of which a waiting fresh sample counts as one more

PICKS = 8  # from the reservoir for each batch, to find a spare of each class
REMEMBERED = 32  # draws


class _Choice(NamedTuple):
    seconds: float
    claim: float
    batch: list[Draw]


class Shortlist:
    def __init__(self, buffer: ReplayBuffer, replay_share: float) -> None:
        self._buffer, self._length = buffer, round(LENGTH * (1 - 2 * replay_share))
        self.trainers = 1  # that take their batches from it
        self.is_ending = False  # no more samples will come
        self.choices_s: tuple[float, ...] = ()  # see GradientStatus
        self.claims: tuple[float, ...] = ()
        self._sizes: deque[float] = deque(maxlen=REMEMBERED)  # of a sample, in each of the latest draws
        self._owed: Counter[int] = Counter()  # replays, by class; negative if they were served early
        self._spares: list[Draw] = []  # each class's next replays

    def note_drawn(self, draws: list[Draw]) -> None:
        self._sizes.extend(draw.nbytes / (draw.hi - draw.lo) for draw in draws)

    def is_worthwhile(self, size: int, cost: Cost, grace_s: float) -> bool:
        """Whether batches of this many samples differ in time by more than a round waits anyway."""
        if not self._sizes:
            return False
        least_s, most_s = (cost.predict_s(size, size * pick(self._sizes)) for pick in (min, max))
        return most_s > HEAVIER * least_s + grace_s

    def close(self) -> None:
        self.choices_s, self.claims, self._spares = (), (), []

    def lacks(self, listed: int, size: int) -> bool:
        """Whether more is to be drawn, with so many samples listed."""
        least = max(size, self._length) if self._buffer.ready else -MOST_BORROWED
        is_short = listed + self._owed.total() < size + least * self.trainers
        return is_short or listed + len(self._usable_spares(listed)) < size

    def admit(self, draws: list[Draw], size: int) -> list[Draw]:
        """Returns those that are to be listed."""
        for replay in _one_by_one([draw for draw in draws if not _is_new(draw)]):
            self._owed[size_class(replay.block)] += 1
            self._keep_spare(replay, size)
        return list(filter(_is_new, draws))

    def find_spares(self, size: int) -> None:
        """What is owed to a class that has left the reservoir is drawn again."""
        buffer = self._buffer
        self._spares = list(filter(buffer.take_again, self._spares))
        for _ in range(PICKS if buffer.reservoir.samples else 0):
            if pick := buffer.reservoir.pick():
                self._keep_spare(pick, size)
        for lacking in sorted((+self._owed).keys() - {size_class(each.block) for each in self._spares}):
            if not buffer.reservoir.size_classes[lacking]:
                buffer.owe_replays(self._owed.pop(lacking))

    def order(self, draws: list[Draw], size: int, cost: Cost, like_s: float, usual_s: float) -> list[Draw]:
        """Samples one by one: first the `size` that are to be served, and then those that stay listed."""
        listed = _one_by_one(draws)
        if not (choices := self._choices(listed, size, cost, usual_s)):
            self.choices_s = self.claims = ()
            return listed or _one_by_one(self._spares[:size])
        chosen = choices[nearest([each.seconds for each in choices], like_s)]
        first = (chosen if like_s else max(choices, key=lambda each: each.claim)).batch
        served, classes = set(map(id, first)), {size_class(each.block) for each in first}
        self._owed.subtract(size_class(each.block) for each in self._spares if id(each) in served)
        self._spares, rest = ([x for x in some if id(x) not in served] for some in (self._spares, listed))
        for each in first + rest:
            each.passed_over += 1
        for each in self._spares:
            is_waiting = (at := size_class(each.block)) not in classes and self._owed[at] > 0
            each.passed_over = each.passed_over + 1 if is_waiting else 0
        self.find_spares(size)
        choices = self._choices(rest, size, cost, usual_s)
        self.choices_s, self.claims = tuple(x.seconds for x in choices), tuple(x.claim for x in choices)
        return first + rest

    def _keep_spare(self, replay: Draw, size: int) -> None:
        """Each stays until it is served, or those that fit best would be favoured within their class."""
        like = [each.span for each in self._spares if size_class(each.block) == size_class(replay.block)]
        if len(like) < size and replay.span not in like:
            self._spares.append(replay)

    def _usable_spares(self, listed: int) -> list[Draw]:
        if listed + self._owed.total() < -MOST_BORROWED * self.trainers:
            return []
        return [x for x in self._spares if self._owed[size_class(x.block)] > -MOST_CLAIM * self.trainers]

    def _choices(self, listed: list[Draw], size: int, cost: Cost, usual_s: float) -> list[_Choice]:
        """By rising time, the batches that are each the best for a round of some length."""
        queues: defaultdict[int, list[Draw]] = defaultdict(list)
        for each in listed + self._usable_spares(len(listed)):
            queues[size_class(each.block)].append(each)
        claims = Counter(size_class(each.block) for each in listed)
        claims.update(self._owed)
        choices = []
        for classes in combinations_with_replacement(queues, size):
            counts = Counter(classes)
            if len(batch := [each for at, count in counts.items() for each in queues[at][:count]]) == size:
                claim = sum(count * (claims[at] - (count - 1) / 2) for at, count in counts.items())
                claim += sum(each.passed_over for each in batch if _is_new(each)) / URGENT_AFTER
                seconds = cost.predict_s(size, sum(each.nbytes for each in batch))
                choices.append(_Choice(seconds, claim / self.trainers, batch))
        if due := next(
            (queue[0] for at, queue in queues.items() if self._is_due(queue[0], claims[at])), None
        ):
            choices = [choice for choice in choices if any(each is due for each in choice.batch)]
        best: list[_Choice] = []
        for choice in sorted(choices, key=lambda each: (each.seconds, -each.claim)):
            gain = IDLE_COST * (choice.seconds - best[-1].seconds) / usual_s if best else 0.0
            if not best or choice.claim + gain > best[-1].claim:
                best.append(choice)
        return best

    def _is_due(self, first: Draw, claim: int) -> bool:
        most = PASSED_OVER_AT_THE_END if self.is_ending and _is_new(first) else MOST_PASSED_OVER
        return claim > MOST_CLAIM * self.trainers or first.passed_over > most * self.trainers


def _is_new(draw: Draw) -> bool:
    return draw.fresh or draw.is_redone


def _one_by_one(draws: list[Draw]) -> list[Draw]:
    return [replace(draw, lo=at, hi=at + 1) for draw in draws for at in range(draw.lo, draw.hi)]
