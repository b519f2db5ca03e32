"""Ranks that also put a kind with a domain. What it becomes is the word of tests/spanning/cases.py.

All ranks go through the same steps, rewinds included, each at its own pace. One that is started again takes
up where the furthest is, so the steps that it has missed have a gap.
"""

from functools import lru_cache
from random import Random
from typing import Any

import numpy as np

from headrace.core.samples import Permutation, PutId
from headrace.core.stored.records import EventBatch, Phase
from headrace.ring.declaration import declare
from tests.simulator.meshes import MeshLoop, as_column
from tests.simulator.scenario import Scenario
from tests.simulator.truth import Put, Truth
from tests.spanning import cases
from tests.spanning.cases import KIND, Case

OF_PIECES = ("piece_dropped", "piece_missing", "boxes_differ")
OF_TARGETS = ("no_target", "target_dropped", "run_ended")


class SpanningStory:
    def __init__(self, scenario: Scenario) -> None:
        random = Random(f"spanning {scenario.config.run.seed}")
        domain = random.choice(((12,), (8, 6), (6, 4, 4)))
        declared = {"domain": domain, "tile": random.choice((domain, (4,) * len(domain))), "edge": "repeat"}
        declared |= {"halo": random.choice((0, 2)), "periodic": random.random() < 0.5}
        declared |= {"coarsen": 2} if len(domain) == 3 or random.random() < 0.3 else {}
        declared |= {"target_after": scenario.target_after} if scenario.target_after else {}
        declared |= {"targets": scenario.targets} if scenario.targets else {}
        splits = {1: (4,), 2: (2, 2), 3: (2, 1, 2)}[len(domain)]
        self.case = Case(
            declared, splits, scenario.ranks, order="mixed", moves_every=random.choice((0, 1, 4))
        )
        self.state = lru_cache(32)(lambda attempt, step: cases.state(self.case, attempt, step))
        self._rewinds_every = 0 if scenario.calm else random.choice((0, 0, 17))
        self.is_calm = scenario.calm
        self.furthest = 0  # in turns
        self.first_turn = 0  # of a calm run's next start
        self.attempts: dict[PutId, int] = {}
        self.calls: dict[tuple[int, int], list[tuple[int, int, Phase, bool]]] = {}  # see `note`

    def step_at(self, turn: int) -> tuple[int, int]:
        """After how many rewinds came before it."""
        rewinds = turn // self._rewinds_every if self._rewinds_every else 0
        return rewinds, turn - 4 * rewinds

    def note(self, attempt: int, put_id: PutId, put: Put) -> None:
        self.attempts[put_id] = attempt
        call = put_id.rank, put_id.incarnation, put.phase, put.receipt._entry is not None
        self.calls.setdefault((attempt, put_id.step), []).append(call)

    def judges(self, put_id: PutId, reason: str) -> bool:
        return reason in OF_PIECES or (put_id.kind == KIND and reason in OF_TARGETS)

    def is_true(self, put_id: PutId, reason: str, truth: Truth) -> bool:
        if put_id.kind != KIND or reason == "boxes_differ":
            return False
        attempt = self.attempts[put_id]
        steps = [self.calls.get((attempt, put_id.step + later), []) for later in (0, *self.case.later)]
        own = [[had_slot for _, life, _, had_slot in calls if life == put_id.incarnation] for calls in steps]
        if reason == "no_target":  # a put with no samples and no slot leaves no trace
            return not all(map(any, own))
        if reason == "target_dropped":
            return not all(map(all, own))
        if reason == "run_ended":
            was_stopped = any(phase is not Phase.RUNNING for calls in steps for _, _, phase, _ in calls)
            return was_stopped or not all(own) or not self.is_calm
        return not self.is_calm

    def false_sentences(self, segments: list[Any]) -> list[str]:
        """The boxes always fit, so only a rank that was away can seem to leave a gap."""
        batches = (entry for each in segments for entry in each.entries if isinstance(entry, EventBatch))
        sentences = [sentence for batch in batches for sentence in batch.misfits]
        return [
            f"it is untrue that: {each}" for each in sentences if self.is_calm or "no box has" not in each
        ]


class SpanningLoop(MeshLoop):
    def __init__(self, story: SpanningStory, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._story, self._turn = story, story.first_turn if story.is_calm else story.furthest
        self._rank.writer.note_start(1, self._process.wall())
        self._rank.declare(KIND, declare(**story.case.declared))

    def _advance(self) -> None:
        """With no fault, all ranks finish at the same step, as a simulation's do."""
        is_finishing = self.finishing
        self.finishing &= not (self._story.is_calm and self._turn <= self._story.furthest)
        if is_finishing:
            self._story.first_turn = self._story.furthest + 1
        super()._advance()
        self.finishing = is_finishing

    def _put_step(self, count: int) -> None:
        story, turn, self._turn = self._story, self._turn, self._turn + 1
        story.furthest = max(story.furthest, turn)
        attempt, self.step = story.step_at(turn)
        if self._rank.step is None:  # as if it had been through the rewinds
            self._rank._box_copier._kinds[KIND].rewinds = attempt
        super()._put_step(count)
        for call in cases.calls(story.case, self._rank.rank, attempt, self.step):
            self._put_box(attempt, call)

    def _put_box(self, attempt: int, call: cases.Call) -> None:
        story = self._story
        receipt = self._rank.put(call.step, KIND, {"origin": call.origin, **call.values})
        call.values["u"].fill(0)
        put_id = PutId(receipt.rank, receipt.incarnation, call.step, KIND, len(call.owned), receipt.first)
        kept = [
            call.owned[at]
            for at in Permutation(self._scenario.config.run.seed, put_id).indices(0, receipt.kept)
        ]
        samples = [
            cases.sample(story.case, attempt, call.step, corner, lambda _, *when: story.state(*when))
            | {"position": np.array(corner, "<i8")}
            for corner in kept
        ]
        names = ["u", "target/u", "attempt", "time", "target/attempt", "target/time", "position"]
        names = [name for name in names if story.case.later or not name.startswith("target/")]
        put = self._note(put_id, receipt, [as_column([each[name] for each in samples]) for name in names])
        put.paired = bool(story.case.later)
        story.note(attempt, put_id, put)
