"""The user's `evaluate`, run as PyTorch expects: in eval mode, and with no gradients recorded.

Whether a trainer gets an evaluation depends on timing, so it must leave no trace, not even in random numbers.
"""

import logging
from collections.abc import Callable, Mapping
from functools import partial
from typing import Any

import torch

from headrace.core.monitoring.measures import Means
from headrace.core.settings.config import TrainingSettings
from headrace.trainer.batch import Batch
from headrace.trainer.loop.driver import Evaluator
from headrace.trainer.loop.metrics import named_numbers
from headrace.trainer.loop.random_states import RandomStates
from headrace.trainer.state import unsaved_buffers
from headrace.trainer.team.tensors import number_in

log = logging.getLogger(__name__)

Evaluate = Callable[[Batch], Any]


def evaluator_for(
    model: torch.nn.Module, evaluate: Evaluate | None, settings: TrainingSettings
) -> Evaluator[Batch] | None:
    if evaluate is None:
        return None
    if not callable(evaluate):
        raise TypeError("Pass as `evaluate` a function that takes a batch and returns its mean loss.")
    if not settings.holds_out:
        log.warning("Nothing is held out, so `evaluate` is not called: set held_out_share in run.toml.")
        return None
    return Evaluator(settings.evaluate_every, partial(score, model, evaluate))


def score(model: torch.nn.Module, evaluate: Evaluate, batch: Batch) -> tuple[float, Means]:
    modes = [(module, module.training) for _, module in model.named_modules(remove_duplicate=False)]
    random_states = RandomStates(model)
    try:
        model.eval()
        with torch.no_grad(), unsaved_buffers.put_back(model):
            loss = evaluate(batch)
    finally:
        random_states.put_back()
        for module, training in modes:  # parents first, so a layer that was left in eval mode stays so
            if module.training != training:
                module.train(training)
    others = dict(loss) if isinstance(loss, Mapping) else {"loss": loss}
    try:
        loss = number_in(others.pop("loss"))
    except (KeyError, TypeError, ValueError, RuntimeError):
        raise TypeError(
            "Have `evaluate` return one number: the mean loss over its batch. For more scores, return a "
            'dictionary that has that as "loss".'
        ) from None
    return loss, named_numbers(others, max(1, len(batch)), "Headrace, from `evaluate`,", "score")
