"""A tensor as the digests read it: as integer *words* of at most 32 bits."""

import torch
from torch import Tensor, nn

_WORDS = {1: torch.uint8, 2: torch.int16}


def word_of(dtype: torch.dtype) -> torch.dtype:
    return _WORDS.get(dtype.itemsize, torch.int32)


def words_of(tensor: Tensor, word: torch.dtype) -> Tensor:
    return tensor.detach().contiguous().as_strided((tensor.numel(),), (1,)).view(word)


def has_own_memory(tensor: Tensor) -> bool:
    """Whether its values are the bytes at its address. A subclass may keep them anywhere."""
    return type(tensor) in (Tensor, nn.Parameter) and not (tensor.is_neg() or tensor.is_meta)
