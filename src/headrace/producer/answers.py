"""What a rank has answered to `wants`, so that the step's puts keep to it.

An answer fixes the kind's keep share for that step. Some sample of a large put would always win, so steps
first pass a *gate*, whose odds are the square root of the share. A step that passes gives that part of its
samples, and each sample's chance is the share, as ever. A kind with a domain has its own gate, which is the
same on all ranks (spanning.py). The answer is yes if the step passes, or may be the target of one that did.

After a no the arrays are stale, and no put of that step reads them. Only a few answers are remembered. So
once a kind has been asked about, a put that has no answer is refused: it might follow a no.

clients/c/src/answers.c does the same. journal/wants.md has the other designs.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, field

from headrace.producer.spanning import MARGIN, as_float32
from headrace.ring import anchors
from headrace.ring.declaration import Cut

MOST_AHEAD = 16  # steps
REMEMBERED = MOST_AHEAD + 1  # answers for a kind, with the present step's
PHASES = 64  # of `target_after`. Beyond so many, a few more steps are wanted than need be.


@dataclass(slots=True)
class StepAnswer:
    is_yes: bool
    keep_share: float | None = None  # None before the kind's first put, when its declaration may yet change
    gate: float = 1.0
    passes: bool = True
    incarnation: int = 0  # the rank's as it was asked, and then that of its puts
    is_used: bool = False  # by a put


@dataclass
class KindAnswers:
    unasked_at: int  # the last step at which windows may have begun that no answer knows of
    by_step: dict[int, StepAnswer] = field(default_factory=dict)  # the oldest first
    passed_at: dict[int, int] = field(default_factory=dict)  # the last step to pass, by its phase

    def standing(self, step: int, incarnation: int, ranks_step: int | None) -> StepAnswer | None:
        """The same question gets the same answer until the rank rewinds, or has put that step and left it."""
        answer = self.by_step.get(step)
        holds = answer and answer.incarnation == incarnation and (step == ranks_step or not answer.is_used)
        return answer if holds else None

    def remember(self, step: int, answer: StepAnswer) -> None:
        self.by_step.pop(step, None)
        self.by_step[step] = answer
        if len(self.by_step) > REMEMBERED:
            del self.by_step[next(iter(self.by_step))]

    def decide(self, step: int, cut: Cut | None, share: float, draw: Callable[[], float]) -> StepAnswer:
        if cut and cut.domain:
            gate, odds = 1.0, as_float32(min(1.0, MARGIN * anchors.gate(cut, share)))
        else:
            odds = math.sqrt(min(1.0, share * ((cut and cut.max_weight) or 1)))
            gate = odds or 1.0
        passes, is_target = draw() < odds, False
        if cut and cut.target_after:
            phase, span = step % cut.target_after % PHASES, cut.later_steps * cut.target_after
            is_target = any(
                0 < step - at <= span for at in (self.passed_at.get(phase, step), self.unasked_at)
            )
            if passes:
                self.passed_at[phase] = step
        return StepAnswer(passes or is_target, share, gate, passes)

    def for_put(self, kind: str, step: int) -> StepAnswer:
        if (answer := self.by_step.get(step)) is None:
            raise ValueError(
                f"Ask `wants` about step {step} of the kind {kind!r} before its put, and at most "
                f"{MOST_AHEAD} steps ahead: it was asked about other steps, so these arrays may be stale."
            )
        return answer
