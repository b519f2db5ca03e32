"""Which run a framework's own checkpoint came from, and so what a script that loads it should begin with.

The run has a later optimizer and schedule than any checkpoint of it, and gives those on joining. Restored by
the script, they would be taken for the settings with which it begins: its schedule would be counted twice,
and its peers would refuse it. So from a checkpoint of its own run, a script takes only what that run began
with. That is nothing, unless the run itself began from another's checkpoint.

A checkpoint from before the script's state replaced the run's, or is to replace it, is as another run's.
"""

import copy
from collections.abc import Mapping
from typing import Any

import torch

from headrace.client.close_detector import latest_pointer
from headrace.core.errors import HeadraceError
from headrace.core.settings import retraining
from headrace.core.settings.run import Run
from headrace.core.stored.records import RetrainRequest
from headrace.trainer.optimizer.hyperparameters import request_number

Mark = tuple[str, int, int]  # a run, with the numbers of its latest `replace_weights` and its latest retrain


def mark_of(run: Run, options: Mapping[str, Any]) -> Mark:
    """For what a script saves, whose Trainer has these options."""
    replacement, request = _with_scripts(run, options)
    return _id_of(run), replacement, request.number


def is_own(mark: Mark | str | None, options: Mapping[str, Any]) -> bool:
    """Whether a checkpoint with this mark is of the training that this script is about to join, if any."""
    try:
        run = Run.open(options.get("run"))
    except HeadraceError:
        return False
    if isinstance(mark, str):  # up to format 6, it named only the run
        replacement, request = _committed(run)
        mark = mark, replacement, request.number
    replacement, request = _with_scripts(run, options)
    if not mark or mark[0] != _id_of(run) or mark[1] < replacement:
        return False
    return request.is_of_a_checkpoint or mark[2] >= request.number


def _id_of(run: Run) -> str:
    return str(run.config.run.id or run.directory)


def _committed(run: Run) -> tuple[int, RetrainRequest]:
    if not ((pointer := latest_pointer(run)) and (commit := pointer.commit)):
        return 0, RetrainRequest()
    return commit.first_weights.replacement if commit.first_weights else 0, commit.retraining.request


def _with_scripts(run: Run, options: Mapping[str, Any]) -> tuple[int, RetrainRequest]:
    (replacement, request), own = _committed(run), retraining.requested()[0]
    replacement = max(replacement, request_number("replace_weights", options.get("replace_weights", 0)))
    return replacement, own if own and own.number > request.number else request


def kept(state: Any) -> Any:
    """A copy on the host, since an optimizer goes on using the tensors that it was loaded from."""
    if type(state) is dict:
        return {key: kept(value) for key, value in state.items()}
    if type(state) is list:
        return [kept(value) for value in state]
    return state.detach().to("cpu", copy=True) if isinstance(state, torch.Tensor) else copy.deepcopy(state)
