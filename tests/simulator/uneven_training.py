"""A training loop that makes rounds miss: its gradients take uneven times, and it may fetch batches ahead.

Fetching ahead follows `BatchSupply._next_batch` and `BatchSupply.resume`, call for call.
"""

from collections.abc import Callable
from random import Random
from typing import Any

from headrace.core.messages import Part
from headrace.core.messages.trainers import MOST_OUTSTANDING
from headrace.protocol.replica import Outcome
from tests.simulator.training import TrainingLoop
from tests.simulator.world import Broken


class UnevenLoop(TrainingLoop):
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._random = random = self._process.random
        fetches_ahead = random.random() < self._scenario.fetch_ahead_share
        self._depth = random.randint(2, MOST_OUTSTANDING) if fetches_ahead else 1
        # For each sample of a full batch. A limit cuts the intake, and a calm run's load must stay light.
        limit = random.choice((0, 0, 10, 18))
        self._max_bytes = 0 if self._scenario.calm else limit * self._scenario.batch
        self._outstanding: list[list[Part]] = []
        self._ended = False  # `batches` has, so only what is outstanding is left
        self._computing_on = 0  # the digest of the weights at the forward pass
        self._stale = False  # they had moved by the step

    def _next_batch(self) -> None:
        if self._ended and not self._outstanding:  # its script ends well, so nobody starts it again
            self.leaving = self._process.finished = True
        if self.leaving:
            while self._outstanding:
                self.driver.abandon(self._outstanding.pop(0), "unused")
            return self._leave()
        # Half the time, the last of the batches is fetched between the backward pass and the step.
        wanted = self._depth - (self._depth > 1 and self._random.random() < 0.5)
        if len(self._outstanding) < wanted and not self._ended:
            return self._fetch(mid_gradient=False, then=self._next_batch)
        parts = (
            self._outstanding[0] if self._random.random() < 0.8 else self._random.choice(self._outstanding)
        )
        self._truth.counts["gradients_with_others_outstanding"] += len(self._outstanding) > 1
        self.replica.batch, self._computing_on = (self._submissions + 1, parts), self.replica.digest()
        self._layer(parts, self._work_s(parts), 1)

    def _work_s(self, parts: list[Part]) -> float:
        """Each put's samples have a cost of their own, and now and then a gradient is far later than that."""
        scenario, random = self._scenario, self._random
        cost = sum(len(part.span) * Random(repr(part.span.put)).lognormvariate(0, 0.4) for part in parts)
        lateness = random.uniform(2.4, 3.4) if random.random() < scenario.late_share else 1.0
        return scenario.compute_s * (0.2 + 0.8 * cost / scenario.batch) * random.uniform(0.9, 1.1) * lateness

    def _fetch(self, mid_gradient: bool, then: Callable[[], None]) -> None:
        driver = self.driver

        def took() -> bool:
            if (parts := driver.begin()) is not None:
                self._check_size(parts)
                self._outstanding.append(parts)
                then()
            return parts is not None

        def arrived() -> bool:
            if self._exit_if_dismissed() or took():
                return True
            if driver.exhausted and driver.holds_batches:
                if (filler := driver.filler()) is None:
                    self._ended = True
                else:
                    self._outstanding.append(filler)
                self._resume(then)
                return True
            driver.want(self._scenario.batch, self._max_bytes)
            return False

        if self._exit_if_dismissed():
            return
        driver.want(self._scenario.batch, self._max_bytes)
        if self._outstanding:
            if took():
                return
            driver.suspend(mid_gradient)
        self._wait(arrived, read_up=True)

    def _check_size(self, parts: list[Part]) -> None:
        samples = sum(len(part.span) for part in parts)
        nbytes = sum(stop - start for part in parts for start, stop in part.extents)
        if samples > self._scenario.batch or (samples > 1 and 0 < self._max_bytes < nbytes):
            raise Broken("Bounded", f"{self._process.name} was given {samples} samples in {nbytes} bytes")
        self._truth.counts["batches_with_a_byte_limit"] += bool(self._max_bytes)

    def _resume(self, then: Callable[[], None]) -> None:
        driver = self.driver

        def caught_up() -> bool:
            if done := driver.dismissed or not driver.holds_batches or driver.resume():
                driver.user_code_ran()
                then()
            return done

        if driver.holds_batches:
            return self._wait(caught_up, read_up=True)
        driver.user_code_ran()
        then()

    def _step(self, parts: list[Part]) -> None:
        def step() -> None:
            self._outstanding = [other for other in self._outstanding if other is not parts]
            self._stale = self._computing_on != self.replica.digest()
            self._truth.counts["gradients_overtaken_by_an_update"] += self._stale
            TrainingLoop._step(self, parts)

        if len(self._outstanding) < self._depth and not self._ended:
            return self._fetch(mid_gradient=True, then=step)
        step()

    def _stepped(self, outcome: Outcome | None) -> None:
        if outcome and outcome.applied and self._stale:
            raise Broken(
                "P3", f"{self._process.name}'s gradient counted, though its weights have moved since"
            )
        self._resume(self._between_steps)

    def _between_steps(self) -> None:
        """The loop's own work, such as logging, sometimes makes it start late."""
        self._meddle("after")
        late = self._random.random() < self._scenario.late_share / 4
        delay_s = self._scenario.compute_s * self._random.random() if late else 0.0
        self._process.after(delay_s, self._next_batch)
