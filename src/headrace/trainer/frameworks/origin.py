"""Which run a framework's own checkpoint came from, and so what a script that loads it should begin with.

The run has a later optimizer and schedule than any checkpoint of it, and gives those on joining. Restored by
the script, they would be taken for the settings with which it begins: its schedule would be counted twice,
and its peers would refuse it. So from a checkpoint of its own run, a script takes only what that run began
with. That is nothing, unless the run itself began from another's checkpoint.
"""

import copy
import os
from typing import Any

import torch

from headrace.core.errors import HeadraceError
from headrace.core.run import Run


def id_of(run: Run) -> str:
    return str(run.config.run.id or run.directory)


def is_own(run_id: str | None, directory: str | os.PathLike[str] | None) -> bool:
    """Whether a checkpoint that names `run_id` is of the run that this script is about to join, if any."""
    try:
        return run_id == id_of(Run.open(directory))
    except HeadraceError:
        return False


def kept(state: Any) -> Any:
    """A copy on the host, since an optimizer goes on using the tensors that it was loaded from."""
    if type(state) is dict:
        return {key: kept(value) for key, value in state.items()}
    if type(state) is list:
        return [kept(value) for value in state]
    return state.detach().to("cpu", copy=True) if isinstance(state, torch.Tensor) else copy.deepcopy(state)
