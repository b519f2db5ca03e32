"""Whether the leader may take the hyperparameters or the first weights that new trainers offer.

A resumed run may take other hyperparameters, but only at a version that is a commit's state. There too a
script's own weights may be committed as the next version, just as version 0 was (replica/first_weights.py).
Until that commit is in the pointer the run is as it was.
"""

from collections import Counter

from headrace.core.layout import ModelSpec
from headrace.core.messages import Status
from headrace.core.messages.assignment import RunWeights
from headrace.core.stored.records import FirstWeights, Retraining
from headrace.protocol.log.commit_log import CommitLog
from headrace.protocol.recovery.takeovers import takeover_in
from headrace.protocol.replica.first_weights import Choice, choose, fits, is_held
from headrace.protocol.round.coordinator import Coordinator


class Offers:
    def __init__(self, commit_log: CommitLog, rounds: Coordinator) -> None:
        self._commit_log, self._rounds = commit_log, rounds
        self._is_held: bool | None = None  # see RunWeights

    def survey(self, statuses: list[Status], is_everybody_heard: bool) -> None:
        self._is_held = is_held(statuses) or (False if is_everybody_heard else None)

    @property
    def model_may_change(self) -> bool:
        """No trainer with the run's hyperparameters has come since the stagers started, as after a resume.

        In a run that has never trained, it is enough that none is there now.
        """
        model = self._rounds.layout.model
        if model != self._commit_log.log_state.layout.model:  # a change is on its way to the stagers
            return True
        statuses = self._rounds.last_statuses()
        has_served = not self.is_untrained and any(status.offer.has_served_model for status in statuses)
        return model is not None and not (has_served or is_held(statuses))

    @property
    def weights(self) -> RunWeights:
        commit, log_state = self._commit_log.pointer.commit, self._commit_log.log_state
        first = commit.first_weights if commit else FirstWeights()
        is_changing = (
            self._commit_log.is_starting_afresh or self._rounds.layout.model != log_state.layout.model
        )
        retraining = commit.retraining if commit else Retraining()
        has_closed = log_state.resumes > (first.resumes if first else 0)
        is_held = None if is_changing else self._is_held
        has_restarted = self.is_untrained and self._is_found_after_a_restart()
        return RunWeights(first, has_closed, is_held, retraining, log_state.called_off, has_restarted)

    def _is_found_after_a_restart(self) -> bool:
        has_served = any(status.offer.has_served_model for status in self._rounds.last_statuses())
        return self._commit_log.pointer.commit == self._commit_log.commit_at_start and not has_served

    @property
    def is_untrained(self) -> bool:
        decision = self._commit_log.pointer.decision
        return decision is not None and decision.is_untrained

    def offering_weights(self, statuses: list[Status], is_saved: bool) -> list[Status]:
        """Those whose first weights may take the place of the run's state now."""
        model, decision, weights = self._rounds.layout.model, self._commit_log.pointer.decision, self.weights
        if not (model and decision and is_saved):  # I20: first weights replace nothing that is unsaved
            return []
        if taking_over := [each for each in statuses if takeover_in(each, self._commit_log)]:
            return taking_over
        if weights.is_held is not False:  # I20: only a retrain replaces what a live trainer may hold
            return []
        return [
            each
            for each in statuses
            if each.offer.model and each.offer.weights
            if choose(each.offer.weights, each.offer.model, model, decision, weights) is Choice.OFFER
        ]

    def other_model(self, statuses: list[Status], current: ModelSpec) -> ModelSpec | None:
        """That of most trainers which would load the run's weights, but have other hyperparameters."""
        offered = (
            status.offer.model for status in statuses if status.offer.model and not status.offer.weights
        )
        wanted = Counter(each for each in offered if each != current and fits(each, current, self.weights))
        return wanted.most_common(1)[0][0] if wanted and self.model_may_change else None
