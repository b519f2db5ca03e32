"""What really happened, noted as it happens from the user's side of each call, and from the disks.

Whatever is wrong at the moment that it happens is raised from here. checks.py has the rest.
"""

from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec
import numpy as np

from headrace.core.attempts import RankAttempt
from headrace.core.columns import Bytes
from headrace.core.layout import ModelSpec
from headrace.core.messages import Part
from headrace.core.native import int8
from headrace.core.samples import PutId, Span
from headrace.core.stored.records import CommitPointer, DecidedVersion, Phase, Started, Version
from headrace.producer.rank import Receipt
from headrace.protocol.log.commit_log import VERSION_PREFIX
from headrace.protocol.log.swap import POINTER_KEY
from tests.simulator.model import Gradient, Vector, unpack
from tests.simulator.storage import Platter
from tests.simulator.world import Broken, World


@dataclass
class Put:
    receipt: Receipt
    at: float
    phase: Phase  # of the run, at that time
    stranded: Callable[[], bool]  # whether its ring was left with neither a rank nor a feeder
    columns: list[tuple[bytes, list[int]]]  # in priority order, with where each sample starts
    staged: bool = False
    paired: bool = False
    targets: list["Put"] = field(default_factory=list)  # those that have been put, with no step missing


class Step(NamedTuple):
    """How a state came about."""

    before: int
    gradients: list[Gradient]


class Evaluation(NamedTuple):
    version: int
    state: int
    parts: list[Part]
    loss: float


class Truth:
    def __init__(self, world: World, spec: ModelSpec, platters: list[Platter]) -> None:
        self._world, self.spec, self.platters = world, spec, platters
        self.puts: dict[PutId, Put] = {}
        self.attempts: dict[int, RankAttempt] = {}  # by incarnation
        self.ended_in: dict[int, Phase] = {}  # by incarnation: the run's, when the rank went or rewound
        self.notes: defaultdict[str, list[Started]] = defaultdict(list)  # that ranks left, by machine
        self.longest_block_s = 0.0
        self.forgetter = None  # see forgetting.py
        self.spoilt_at = 0.0  # when a batch was last skipped or not finite, as a fault had ordered
        self.excuses: defaultdict[tuple[str, PutId], set[int]] = defaultdict(set)  # priorities, by reason
        self.gradients: dict[tuple[int, int], Gradient] = {}  # by trainer and number
        self.applied: list[tuple[float, str, list[Part]]] = []  # batches: when a trainer was told, and which
        # Of fresh samples: the trainer, and whether it has died with them.
        self.takers: defaultdict[PutId, list[tuple[Span, int, Callable[[], bool]]]] = defaultdict(list)
        self.poisoned: set[PutId] = set()  # whoever computes on any sample of these is killed
        self.missed_on: set[int] = set()  # versions on which some gradient was computed in vain
        self.counts: Counter[str] = Counter()  # of what a range of seeds is meant to cover
        self.evaluations: list[Evaluation] = []
        self.repeated_evaluations: list[Evaluation] = []  # which only compare checkpoints
        self.initial: set[int] = set()
        self.job, self.replacement, self.joins = 1, 0, False  # of the trainers that start from now on
        self.steps: dict[int, Step] = {}  # by the state that resulted
        self.states: dict[int, int] = {}  # by version, as loaded
        self.computed: defaultdict[int, set[int]] = defaultdict(set)  # by version, as reached by an update
        self.updates: dict[int, Step] = {}  # by version, if any trainer applied it
        self.glitched: set[int] = set()  # states from which some optimizer took a wrong step
        self.wrong: Counter[int] = Counter()  # the states that such steps gave, and how often
        self.decided: dict[int, Version] = {}
        self.pointers = [CommitPointer()]
        self.seen_commit = -1
        # From when, until when, and between which machines: cuts, and feeders' pauses.
        self.hindrances: list[tuple[float, float, list[str], list[str]]] = []
        self.closes: list[tuple[float, str]] = []  # when, and on which machine
        self.damaged: list[Platter] = []  # disks that have had their one excused loss
        self.undo_from = float("inf")  # when a deadline of the user's for busy trainers passes
        self.ruined_until = 0.0  # till when word may be about that no checkpoint can be read
        self._witnesses: defaultdict[int, dict[int, Gradient]] = defaultdict(dict)  # by state
        self._solved: dict[tuple[int, bytes], Step] = {}
        self._random = np.random.default_rng(world.random.getrandbits(32))

    @property
    def pointer(self) -> CommitPointer:
        return self.pointers[-1]

    def served(self, parts: list[Part], memory: Bytes) -> None:
        for part in parts:
            span = part.span
            if span.put not in self.puts or span.hi > self.puts[span.put].receipt.kept:
                raise Broken("P2", f"a trainer was served {span}, which no rank kept")
            for (start, stop), (column, starts) in zip(
                part.extents, self.puts[span.put].columns, strict=True
            ):
                if memory[start:stop].tobytes() != column[starts[span.lo] : starts[span.hi]]:
                    raise Broken("P2", f"the bytes of {span} are not those that were put")

    def excuse(self, reason: str, parts: list[Part]) -> None:
        self.spoilt_at = self._world.now
        for part in parts:
            self.excuses[reason, part.span.put].update(range(part.span.lo, part.span.hi))

    def new_gradient(self, trainer: int, number: int, state: int, parts: list[Part]) -> Vector:
        if earlier := self.gradients.get((trainer, number)):
            earlier.told, earlier.superseded = 0, True
        rivals, whole = self._witnesses[state], np.zeros(self.spec.elements, self.spec.dtype)
        blocks, pattern = np.split(whole, [self.spec.blocks * int8.ELEMENTS])
        witness = len(rivals)
        if 2 * witness == len(pattern):
            # All are taken, so reuse one that was turned down: if that turns up, no mean will fit.
            witness = next((n for n, rival in rivals.items() if rival.told == 0), next(iter(rivals)))
            del rivals[witness]
        pattern[2 * witness] = 1
        pattern[1::2] = self._random.integers(1, 100, len(pattern) // 2)
        samples = sum(len(part.span) for part in parts)
        if self.spec.blocks:  # these are weighted already
            values = self._random.uniform(-1, 1, self.spec.blocks * int8.VALUES)
            int8.pack(values.astype(np.float32), samples, blocks, number)
        vector = np.concatenate([blocks, samples * pattern])
        self.gradients[trainer, number] = Gradient(trainer, number, state, parts, samples, vector)
        rivals[witness] = self.gradients[trainer, number]
        return whole

    def stepped(self, before: int, update: Vector, after: int, glitch: bool) -> None:
        if before not in self.steps and before not in self.initial:
            raise Broken("P3", "a replica that had been tampered with was built on")
        key = before, update.tobytes()
        if key not in self._solved:
            self._solved[key] = Step(before, self._solve(before, update))
        self.steps[after] = self._solved[key]
        if glitch:
            self.glitched.add(before)
            self.wrong[after] += 1

    def _solve(self, before: int, update: Vector) -> list[Gradient]:
        rivals = self._witnesses[before]
        rounded, exact = unpack(update, self.spec)
        found = [rivals[n] for n in np.flatnonzero(exact[::2]).tolist() if n in rivals]
        if found and not any(gradient.superseded for gradient in found):
            terms = zip(*(unpack(gradient.vector, self.spec) for gradient in found), strict=True)
            near, mean = (
                np.sum(each, axis=0) / sum(gradient.samples for gradient in found) for each in terms
            )
            # A node, a row and the root may each round by a step.
            if np.array_equal(mean, exact) and (np.abs(near - rounded) <= 3 / 127).all():
                return found
        raise Broken("P5", "an update is not the weighted mean of whole gradients on its own base")

    def arrived(self, trainer: str, was: int, version: int, how: str, state: int) -> None:
        if how == "update":
            if version != was + 1:
                raise Broken("P3", f"{trainer} went from version {was} to {version} by one update")
            if version not in self.decided:
                raise Broken("P3", f"{trainer} applied version {version}, which was not decided")
            if self.updates.setdefault(version, self.steps[state]) is not self.steps[state]:
                raise Broken("P3", f"version {version} was made in two different ways")
        elif state not in self.steps and state not in self.initial:
            raise Broken("P3", f"{trainer} loaded a state that had been tampered with")
        if version < was:
            raise Broken("P3", f"{trainer} went back from version {was} to {version}")
        if how == "update":
            self.computed[version].add(state)
        elif self.states.setdefault(version, state) != state:
            raise Broken("P3", f"{trainer} loaded other weights at version {version} than another did")

    def swapped(self, puts: dict[str, bytes]) -> Version | None:
        """Returns the version that this swap decides, if any."""
        version = None
        pointer = msgspec.msgpack.decode(puts[POINTER_KEY], type=CommitPointer)
        for key, value in puts.items():
            if key.startswith(VERSION_PREFIX):
                version = msgspec.msgpack.decode(value, type=DecidedVersion).opened()
                if self.decided.setdefault(version.decision.version, version) is not version:
                    raise Broken("P3", f"version {version.decision.version} was decided twice")
        if _summary(pointer) != _summary(self.pointer):
            self._world.say(
                "commit pointer: term {}, keeper {}, {}, version {}, commit {}".format(*_summary(pointer))
            )
        if pointer.phase is Phase.CLOSED and self.pointer.phase is not Phase.CLOSED:
            self.closes.append((self._world.now, f"keeper-{pointer.keeper}"))
        if pointer.decision and pointer.decision.replaces and pointer.decision != self.pointer.decision:
            self.counts["retrains"] += 1
            if not self.pointer.is_saved and len(self.damaged) < len(self.platters):
                raise Broken("P4", "a retrain abandoned a version that was not committed")
        self.pointers.append(pointer)
        return version

    def saw_commit(self, version: int) -> None:
        if version > self.seen_commit:
            self.seen_commit = version
            self.check_durable()

    def answered(self, seen_before: int, committed: int) -> None:
        if committed < seen_before:
            raise Broken(
                "P4", f"a keeper said that {committed} is the latest commit, after {seen_before} was seen"
            )
        self.saw_commit(committed)

    def check_durable(self) -> None:
        """The latest commit that anyone has seen must outlive all power, and any one keeper's disk."""
        if self.seen_commit < 0 or len(self.damaged) == len(self.platters):
            return
        for destroyed in self.damaged or (self.platters if len(self.platters) > 1 else [None]):
            left = [platter for platter in self.platters if platter is not destroyed]
            commit = max(
                (platter.pointer or CommitPointer() for platter in left), key=lambda pointer: pointer.serial
            ).commit
            if commit is None or commit.file.number < self.seen_commit:
                raise Broken("P4", f"commit {self.seen_commit} was seen before enough disks led to it")
            if not any(platter.holds(commit.file) for platter in left):
                raise Broken("P4", f"checkpoint {commit.file.number} has too few copies")

    def lineage(self, state: int) -> list[Step]:
        """The steps that led to this state, latest first."""
        steps = []
        while state in self.steps:
            steps.append(self.steps[state])
            state = steps[-1].before
        if state not in self.initial:
            raise Broken("P4", "the checkpoint holds a state that no training led to")
        return steps


def _summary(pointer: CommitPointer) -> tuple[int, int, str, int, int]:
    version = pointer.decision.version if pointer.decision else -1
    return (
        pointer.term,
        pointer.keeper,
        pointer.phase,
        version,
        pointer.commit.file.number if pointer.commit else -1,
    )
