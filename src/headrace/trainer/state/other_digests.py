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


def digests_of(state: Any) -> Iterator[int]:
    """For as long as this takes, each trainer has the whole state on its host."""
    text, tensors = snapshot.flatten(state, canonical=False)
    state = snapshot.unflatten(text, [whole(each.detach()).cpu() for each in tensors], state)
    yield device.digest(state)
    yield Digester(torch.device("cpu")).digest(state)
    if torch.distributed.is_available():
        from headrace.trainer.team.digest import team_digest

        yield team_digest(state, lambda _, own: [own])
