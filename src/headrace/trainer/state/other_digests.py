"""A state has three digests: a CPU's, a GPU's and a team's. Its version has that of those who made it.

A resume may be on another of those. The loaded state is then checked against the version's own kind of digest
(C2), and goes by that one for as long as it is unchanged.
"""

from collections.abc import Iterator
from typing import Any

import torch

from headrace.storage import snapshot
from headrace.trainer import device
from headrace.trainer.cuda.gpu import Digester
from headrace.trainer.team.tensors import whole


def digests_of(state: Any, gathers: bool = True) -> Iterator[int]:
    """One trainer `gathers` the whole state on its host. Its teammates only give theirs, and yield none."""
    text, tensors = snapshot.flatten(state, canonical=False)
    wholes = [each.cpu() for each in (whole(tensor.detach()) for tensor in tensors) if gathers]
    if not gathers:
        return
    state = snapshot.unflatten(text, wholes, state)
    yield device.digest(state)
    yield Digester(torch.device("cpu")).digest(state)
    if torch.distributed.is_available():
        from headrace.trainer.team.digest import team_digest

        yield team_digest(state, lambda _, own: [own])
