"""A user's training loop round the production ReplicaDriver, in the order of calls that a Trainer makes.

Like the real one it reads messages only while it waits: not while it computes, nor just after a step.
"""

from collections import deque
from collections.abc import Callable
from functools import partial

from headrace.core.columns import Bytes
from headrace.core.errors import HeadraceError
from headrace.core.host import Link, Receiver, new_id
from headrace.core.messages import BatchRef, Load, MeanArrived, Message, Part, Repeat, Slot, Update
from headrace.core.stored.records import FileRef, FirstWeights, Phase, RetrainRequest
from headrace.protocol.replica import Outcome
from headrace.protocol.replica.first_weights import REPLACED
from headrace.protocol.replica.session import NO_VERDICT
from headrace.trainer.loop.driver import Evaluator, ReplicaDriver
from tests.simulator.model import CHANGED, NOT_REPRODUCIBLE, Replica
from tests.simulator.scenario import Scenario
from tests.simulator.truth import Evaluation, Truth
from tests.simulator.world import Broken, Process

RECONNECT_S = 0.05
NO_SOURCE = "There is no such checkpoint to retrain from."


class TrainingLoop(Receiver):
    def __init__(
        self,
        process: Process,
        scenario: Scenario,
        truth: Truth,
        name: str,
        stager: Callable[[], tuple[str, Bytes] | None],
    ) -> None:
        self._process, self._scenario, self._truth, self._find_stager = process, scenario, truth, stager
        self.id, self.machine = new_id(process.random), process.machine
        self.replica = Replica(truth, self.id, 0 if scenario.same_start else self.id)
        self._is_repeat = False  # of the batch that was copied last
        training = scenario.config.training
        evaluator = Evaluator(training.evaluate_every, self._evaluate) if training.held_out_share else None
        self.driver = ReplicaDriver(
            self.id, name, self.replica, process.now, self._copy, self._on_version, evaluator, self._poll
        )
        self.driver.weights = FirstWeights(self.replica.digest(), truth.job, truth.replacement)
        self.driver.prepare_offer = self._prepare_offer
        self.driver.joins = truth.joins
        self._link: Link | None = None
        self.has_attached = False  # and so holds a seat: see transport/presence.py
        self._inbox: deque[tuple[Message, Bytes] | None] = deque()
        self._waiting: Callable[[], bool] | None = None  # tried after each message, until it gets on
        self._read_up = False  # whether all that has come is read before each try
        self.outcomes: list[Outcome] = []
        self.failures: list[str] = []
        self._stepping: int | None = None  # the batch of a step that has not returned
        self._copied: list[int] = []  # batches
        self._failed_with: set[int | None] = set()  # those that the loop had when an error ended it
        self._version, self._submissions, self._wake_at = -1, 0, 0.0
        self._began_on = -1  # the version that the present gradient is computed on
        self._meddled = False
        self._earlier_closes = len(truth.closes)
        self.contributed_at = -1.0
        self.slowness = 1.0
        self.update_s, self._applied_at = 0.0, None  # how long the optimizer's step takes, and when it ends
        self.load_s = 0.0  # as `update_s`, for a snapshot
        self.leaving = self.skipping = False
        self.meddling = ""  # "during" the next batch, or "after" it
        self.busy: tuple[str, float] | None = None  # likewise, and for how long it then makes no call
        self.is_busy = False
        process.after(0, self._next_batch)

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        self._inbox.append((message, payload))
        self._read()

    def on_down(self, link: Link) -> None:
        self._inbox.append(None)
        self._read()

    def _wait(self, until: Callable[[], bool], read_up: bool = False) -> None:
        self._waiting, self._read_up = until, read_up
        self._read()

    def _read(self) -> None:
        """Before a batch everything that has come is read; in a step, only until the outcome is known."""
        while (until := self._waiting) and self._process.alive:
            if not (self._inbox and self._read_up):
                self._waiting = None
                if until():
                    return
                self._waiting = until
            if not self._inbox:
                # The real loop tries again every 50 ms while it waits for a batch. Only a save needs that.
                if self._read_up and self.driver._saving:
                    self._wake(self._process.now() + RECONNECT_S)
                return self._connect()
            if self._is_applying():
                return
            if (arrived := self._inbox.popleft()) is None:
                self._hang_up()
            else:
                self._handle(*arrived)

    def _is_applying(self) -> bool:
        """Lets `update_s` pass before an update takes effect, and `load_s` before a snapshot does."""
        message = self._inbox[0][0] if self._inbox[0] else None
        takes_s = self.update_s * isinstance(message, Update | Repeat) + self.load_s * isinstance(
            message, Load
        )
        if takes_s and self._applied_at is None:
            self._applied_at = self._process.now() + takes_s
            self._process.after(takes_s + 1e-6, self._read)
        if self._applied_at is not None and self._process.now() >= self._applied_at:
            self._applied_at = None
        return self._applied_at is not None

    def _handle(self, message: Message, payload: Bytes) -> None:
        try:
            self.driver.on_message(message, payload)
        except HeadraceError as error:
            self._on_error(error)
        self._truth.saw_commit(self.driver.committed)

    def _on_error(self, error: HeadraceError) -> None:
        """A replica that has gone wrong ends the loop, whose process then leaves the run as it exits."""
        if str(error) != NOT_REPRODUCIBLE and not (str(error) == CHANGED and self._meddled):
            return self._give_up(error)
        self._process.world.say(f"fails: {error}")
        self.failures.append(str(error))
        self._failed_with |= {self._stepping, *filter(self.driver.machine.has_batch, self._copied)}
        self._hang_up()
        self._inbox.clear()
        self._waiting = None
        self._process.after(0.01, self._leave)

    def _prepare_offer(self, source: FileRef | None) -> None:
        request = self.driver.weights.request
        if copies := [
            platter.files[source] for platter in self._truth.platters if source and platter.holds(source)
        ]:
            self.replica.load(copies[0])
        elif request and isinstance(request.source, int):
            raise HeadraceError(NO_SOURCE)

    def _hang_up(self) -> None:
        self.driver.disconnected()
        if self._link:
            self._link.close()
        self._link = None

    def _give_up(self, error: HeadraceError) -> None:
        """It may refuse a loop that missed the end, and must if no checkpoint is left."""
        excuses = {
            NO_VERDICT: self._scenario.ending == "amid_faults" and self._truth.pointer.phase is Phase.CLOSED,
            REPLACED: self._truth.pointer.retrains > (self.driver.weights.request or RetrainRequest()).number,
            NO_SOURCE: bool(self._truth.damaged) or not self._is_source_kept(),
            "damaged or missing": self._process.now() <= self._truth.ruined_until,
        }
        if not any(excused and words in str(error) for words, excused in excuses.items()):
            raise Broken("Recovery", f"{self._process.name} was turned away: {error}")
        self._process.world.say(f"gives up: {error}")
        self._process.finished = str(error) == NO_SOURCE  # a launcher does not start it again
        self._process.exit()

    def _is_source_kept(self) -> bool:
        request = self.driver.weights.request or RetrainRequest()
        return request.source in ["latest", *(each.version for each in self._truth.pointer.history)]

    def _connect(self) -> None:
        if self._link is not None:
            return
        if found := self._find_stager():
            self._link, self.has_attached = self._process.dial(found[0], self), True
            self.driver.connected(self._link.send, found[1], pins=False)
        elif self._truth.pointer.phase is Phase.CLOSED and len(self._truth.closes) > self._earlier_closes:
            self._process.finished = True
            self._process.exit()  # as the real one does, once its CloseDetector finds the close on the disk
        else:
            self._wake(self._process.now() + RECONNECT_S)

    def _wake(self, at: float) -> None:
        if not self._process.now() < self._wake_at <= at:
            self._wake_at = at
            self._process.after(at - self._process.now(), self._read)

    def _gets_busy(self, when: str, then: Callable[[], None]) -> bool:
        def come_back() -> None:
            self.is_busy = False
            then()

        if self.busy and self.busy[0] == when:
            self._process.world.say(f"is busy for {self.busy[1]:.1f} s")
            self._process.after(self.busy[1], come_back)
            self.busy, self.is_busy = None, True
        return self.is_busy

    def _next_batch(self) -> None:
        if self._gets_busy("after", self._next_batch):
            return
        if self.leaving:
            return self._leave()
        self.driver.want(self._scenario.batch)
        self._wait(self._try_to_begin, read_up=True)

    def _exit_if_dismissed(self) -> bool:
        if self.driver.dismissed:
            self._process.finished = True
            self._process.exit()
        return self.driver.dismissed

    def _try_to_begin(self) -> bool:
        process, driver = self._process, self.driver
        if self._exit_if_dismissed():
            return True
        if (parts := driver.begin()) is None:
            return False
        size = sum(len(part.span) for part in parts) / self._scenario.batch
        work_s = self._scenario.compute_s * (0.2 + 0.8 * size) * process.random.uniform(0.95, 1.05)
        self.replica.batch = self._submissions + 1, parts
        self._layer(parts, work_s, 1)
        return True

    def _layer(self, parts: list[Part], work_s: float, number: int) -> None:
        """The last layer's gradient is left for the step to write."""
        layers = self._scenario.layers or 1
        if number == 1:
            self._began_on = self._version

        def done() -> None:
            if number == layers:
                return self._step(parts)
            self.replica.backward(number / layers)
            self._layer(parts, work_s, number + 1)

        self._compute(work_s / layers, done)

    def _compute(self, work_s: float, done: Callable[[], None]) -> None:
        """A second at a time, so that a spell of slowness ends when its fault does."""
        if (left_s := work_s - 1 / self.slowness) > 0:
            self._process.after(1, lambda: self._compute(left_s, done))
        else:
            self._process.after(work_s * self.slowness, done)

    def _poll(self) -> None:
        inbox, self._inbox = self._inbox, deque()
        for arrived in inbox:
            if arrived and isinstance(arrived[0], Slot | MeanArrived):
                self._handle(*arrived)
            else:
                self._inbox.append(arrived)

    def _step(self, parts: list[Part]) -> None:
        if self._gets_busy("during", lambda: TrainingLoop._step(self, parts)):
            return
        self._meddle("during")
        if self.skipping:
            self.skipping = False
            self._truth.excuse("skipped", parts)
            self.driver.abandon(parts, "skipped")
            return self._stepped(None)
        self._submissions += 1
        if self._process.random.random() < self._scenario.rewrite_share:
            self.replica.change_gradient()
        self._stepping = self.driver.number_of(parts)
        try:
            self.driver.submit(parts, 1.0)
        except HeadraceError as error:
            return self._on_error(error)
        self._wait(self._try_to_finish_step)

    def _try_to_finish_step(self) -> bool:
        if (outcome := self.driver.outcome) is None:
            return False
        if gradient := self._truth.gradients.get((self.id, outcome.number)):
            gradient.told = outcome.version or 0
        elif outcome.applied:
            raise Broken("P5", f"{self._process.name} was told that a gradient it never gave was applied")
        if outcome.applied:
            self.contributed_at = self._process.now()
            self._truth.applied.append((self._process.world.now, self._process.name, self.replica.batch[1]))
        else:
            self._truth.missed_on.add(self._began_on)
        self.outcomes.append(outcome)
        self._stepping = None
        self._stepped(outcome)
        return True

    def _stepped(self, outcome: Outcome | None) -> None:
        """With no outcome, the batch was skipped."""
        if outcome is None:
            return self._next_batch()
        self.driver.user_code_ran()
        self._meddle("after")
        self._process.after(self._process.random.choice((0, 0, 0.002)), self._next_batch)

    def _meddle(self, when: str) -> None:
        if self.meddling == when:
            self.meddling, self._meddled = "", True
            self.replica.state[self._process.random.randrange(2), 1] += self._process.random.random()

    def _leave(self) -> None:
        driver, process = self.driver, self._process

        def gone() -> bool:
            if done := driver.machine.may_leave:
                process.exit()
            return done

        driver.leave()
        process.after(self._scenario.config.training.leave_timeout_s, process.exit)
        self._wait(gone)

    def _copy(self, ref: BatchRef, memory: Bytes) -> list[Part]:
        self._truth.served(ref.parts, memory)
        self._copied.append(ref.batch)
        self._is_repeat = ref.is_repeat
        for part in ref.parts:
            if part.fresh:
                self._truth.takers[part.span.put].append(
                    (part.span, self.id, partial(self._died_with, ref.batch))
                )
        return ref.parts

    def _died_with(self, batch: int) -> bool:
        """It had taken that batch, and had neither submitted it nor given it back, or its step failed."""
        if batch in self._failed_with:
            return True
        return not self._process.alive and self.driver.machine.has_batch(batch)

    def _evaluate(self, parts: list[Part]) -> tuple[float, tuple[()]]:
        loss = self._process.random.random()
        noted = self._truth.repeated_evaluations if self._is_repeat else self._truth.evaluations
        noted.append(Evaluation(self.driver.version, self.replica.digest(), parts, loss))
        return loss, ()

    def _on_version(self, version: int, how: str) -> None:
        if how != "update":
            self._process.world.say(f"loads version {version}")
        self._truth.arrived(self._process.name, self._version, version, how, self.replica.digest())
        self._version = version
