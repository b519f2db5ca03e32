"""A saved state that stays on the GPU, for the trial of an optimizer, which saves twice and loads thrice."""

from typing import Any

import torch
from torch import Tensor

from headrace.storage import snapshot
from headrace.trainer.cuda import fast
from headrace.trainer.cuda.words import has_own_memory
from headrace.trainer.state.tensor_copies import free_bytes

FREE_STATES = 3  # this copy, the one that a load makes of it, and what a step needs meanwhile


class HeldState:
    """It goes through the same tree as a file does, and its tensors are laid out as a file's are."""

    def __init__(self, text: bytes, tensors: list[Tensor]) -> None:
        self._text = text
        self._tensors = [each.detach().clone(memory_format=torch.contiguous_format) for each in tensors]

    @classmethod
    def of(cls, tree: Any) -> "HeldState | None":
        """None if a file is as good, or if the GPU lacks the room."""
        text, tensors = snapshot.flatten(tree, canonical=False)
        far = [*filter(fast.is_on_a_gpu, tensors)]
        if not (far and fast.is_on("trial") and all(map(has_own_memory, tensors))):
            return None
        needed = FREE_STATES * sum(each.nbytes for each in far)
        has_room = all(needed <= free_bytes(device) for device in {each.device for each in far})
        return cls(text, tensors) if has_room else None

    def __len__(self) -> int:
        """That of the file."""
        header, _ = snapshot.header_of(self._text, self._tensors, [0] * len(self._tensors))
        return len(header) + sum(each.nbytes for each in self._tensors)

    def loads(self, like: Any) -> Any:
        return snapshot.placed(self._text, [each.clone() for each in self._tensors], like)

    def views(self, like: Any) -> Any:
        return snapshot.unflatten(self._text, self._tensors, like)


def views_of(saved: Any, like: Any) -> Any:
    return saved.views(like) if isinstance(saved, HeldState) else snapshot.views(saved, like)
