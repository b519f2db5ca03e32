"""Whether a new trainer loads the run's weights, or gives the run its own.

*First weights* are a script's own, committed as a version that no update made. Version 0 is the first
trainer's. Later ones take the next number, and are taken only while no trainer holds the run's state:

    in any run         from a trainer whose `replace_weights` is higher than any that the run has had
    never trained      from a trainer with another model, which could not load the run's
    closed untrained   from a trainer with other weights, as the script may have been corrected
    crashed untrained  the same, once the leader and every stager are new, as at the run's first start

A retrain's are taken even from trainers that hold it: see recovery/takeovers.py. Weights that came by a
retrain or by `replace_weights` count as trained, since the user chose them: no later script corrects them.

That leaves other weights in an untrained run that is still up. They may be a correction, or the random
draw of a trainer that only means to join. So it loads if it came with those that gave or hold the run's, or
if it says so, and is refused otherwise.

The stager and the leader both go by `choose`.
"""

from enum import Enum, auto

from headrace.core.layout import ModelSpec
from headrace.core.messages import Attach, Status
from headrace.core.messages.assignment import RunWeights
from headrace.core.stored.records import Decision, FirstWeights
from headrace.protocol.replica.session_events import RunFacts

OLD_NEWS_S = 1.0  # for the leader to hear that a trainer has come or gone, and its answer to get here
WRONG_MODEL = (
    "This trainer's model, optimizer or scheduler does not reproduce the run's known step: "
    "use the same code, settings, PyTorch build and kind of processor (CPU or GPU) as its first trainer. "
    "To change the hyperparameters or the model, use `headrace retrain`."
)
OTHER_WEIGHTS = (
    "The run has first weights that it has not trained yet, and this trainer has others: stop the run and "
    "start it again to use these, or set HEADRACE_JOIN=1 to load the run's."
)
STILL_HELD = (
    "replace_weights cannot take effect while other trainers hold the run's weights: end all of them and "
    "then start this script, or use `headrace retrain`."
)
ANOTHER_RUN = "The run has begun anew, without this trainer's training: start the trainer again to join it."
REPLACED = "This trainer has been replaced by `headrace retrain`: do not start its script again."


class Choice(Enum):
    LOAD = auto()
    OFFER = auto()
    UNKNOWN = auto()  # only the user can say


def fits(model: ModelSpec, runs: ModelSpec, weights: RunWeights) -> bool:
    """Whether a trainer with this model may try to load the run's state.

    An older release had `torch.compile`'s wrappers in a model's structure, so there the load decides.
    """
    return model == runs or model.could_succeed(runs, any_structure=weights.first is None)


def takes_over(own: FirstWeights, weights: RunWeights) -> bool:
    """Whether a trainer was started for a retrain that the run has yet to make."""
    return own.request is not None and own.request.number > weights.retraining.request.number


def needs_rewriting(own: FirstWeights, model: ModelSpec, runs: ModelSpec, weights: RunWeights) -> bool:
    """Whether the run is from before formats had numbers, when digests were taken another way.

    No trainer can hold such a version. So one loads the checkpoint, and offers that as first weights.
    """
    return weights.first is None and not (runs.structure or own.replacement) and bool(model.structure)


def choose(
    own: FirstWeights, model: ModelSpec, runs: ModelSpec, decision: Decision, weights: RunWeights
) -> Choice:
    """For a new trainer with these weights and this model. The rest is the run's."""
    first = weights.first or FirstWeights()
    if own.replacement > first.replacement or takes_over(own, weights):
        return Choice.OFFER
    if own.request or first.request or first.replacement or not decision.is_untrained:
        return Choice.OFFER if needs_rewriting(own, model, runs, weights) else Choice.LOAD
    if own.digest == first.digest:
        return Choice.LOAD if model == runs else Choice.OFFER
    if weights.has_closed or not (model == runs or model.could_succeed(runs)):
        return Choice.OFFER
    if own.job and own.job == first.job:
        return Choice.LOAD
    return Choice.OFFER if weights.has_restarted else Choice.UNKNOWN


def is_held(statuses: list[Status]) -> bool:
    """Whether a live trainer has the run's state, or is loading it."""
    return any(s.node.active or any(a.name and a.version >= 0 for a in s.node.absent) for s in statuses)


class Newcomer:
    """The part of a session that sees its trainer to its first version."""

    def __init__(self, attach: Attach, now: float) -> None:
        self._weights, self._model, self._joins = attach.weights, attach.model, attach.joins
        self._came_at: int | None = None  # the run's version
        self._is_held: bool | None = None  # as the leader last said
        self._news_at = now  # when that changed

    def choice(self, run: RunFacts) -> Choice:
        if not (run.model and run.assignment and run.assignment.decision):
            return Choice.LOAD
        is_rewritten = needs_rewriting(self._weights, self._model, run.model, run.assignment.joining.weights)
        if (
            self._joins
            and self.fits(run)
            and not (self._replaces(run) or self.takes_over(run) or is_rewritten)
        ):
            return Choice.LOAD
        return choose(
            self._weights, self._model, run.model, run.assignment.decision, run.assignment.joining.weights
        )

    def takes_over(self, run: RunFacts) -> bool:
        return run.assignment is not None and takes_over(self._weights, run.assignment.joining.weights)

    def is_replaced(self, run: RunFacts, held: int) -> bool:
        """Whether a retrain has come since the trainer had this version, or in its own's place or since."""
        if run.assignment is None:
            return False
        own, latest = self._weights.request, run.assignment.joining.weights.retraining
        is_overtaken = own is not None and own.number <= latest.request.number and own != latest.request
        return 0 <= held < latest.version or is_overtaken

    def is_called_off(self, run: RunFacts) -> bool:
        own, weights = self._weights.request, run.assignment and run.assignment.joining.weights
        return bool(own and weights and own.id in weights.called_off) and self.takes_over(run)

    def fits(self, run: RunFacts) -> bool:
        return not (run.model and run.assignment) or fits(
            self._model, run.model, run.assignment.joining.weights
        )

    def waits(self, run: RunFacts) -> bool:
        """Whether the leader has yet to take its weights or its hyperparameters, and may."""
        if self.choice(run) is not Choice.LOAD:
            return True
        # First weights reach the stagers a moment before their model does.
        is_new = bool(run.assignment and run.assignment.decision and run.assignment.decision.is_first_weights)
        return run.model not in (None, self._model) and (is_new or self.fits(run))

    def review(self, run: RunFacts, now: float) -> str:
        """At each assignment. Returns why the trainer is refused, if it is."""
        assert run.assignment is not None
        self._came_at = run.version if self._came_at is None else self._came_at
        self._joins |= run.version > self._came_at  # the run was begun, or went on, in its presence
        if run.assignment.joining.weights.is_held != self._is_held:
            self._is_held, self._news_at = run.assignment.joining.weights.is_held, now
        is_old_news = now - self._news_at < OLD_NEWS_S
        is_sure = self._is_held is not None and not is_old_news
        self._joins |= is_sure and bool(self._is_held)
        choice = self.choice(run)
        if choice is Choice.UNKNOWN and is_sure:  # I18: one whose wish is unknown does not wait for ever
            return OTHER_WEIGHTS
        if choice is Choice.OFFER and is_sure and self._is_held and not self.takes_over(run):
            return STILL_HELD if self._replaces(run) else WRONG_MODEL
        if choice is Choice.LOAD and self.waits(run):
            has_hope = run.assignment.joining.model_may_change if self.fits(run) else self._is_held is None
            return "" if has_hope or is_old_news else WRONG_MODEL
        return ""

    def _replaces(self, run: RunFacts) -> bool:
        return (
            run.assignment is not None
            and self._weights.replacement > run.assignment.joining.weights.replacement
        )
