"""A model with everything that makes replicas hard to keep alike. It knows nothing of Headrace."""

import hashlib

import torch


class Model(torch.nn.Module):
    def __init__(self, width=16):
        super().__init__()
        self.first = torch.nn.Conv1d(8, width, 1)
        self.norm = torch.nn.BatchNorm1d(width)
        self.spectral = torch.nn.Parameter(torch.randn(width, 17, dtype=torch.complex64))
        self.last = torch.nn.Conv1d(width, 1, 1)
        self.unused = torch.nn.Parameter(torch.randn(3))
        self.level = torch.nn.Parameter(torch.ones(()))

    def loss(self, x):
        """Without tiles, only one parameter has a gradient."""
        loss = self.level**2
        if x is not None and len(x):
            hidden = torch.fft.irfft(torch.fft.rfft(self.norm(self.first(x))) * self.spectral)
            loss = loss + ((self.last(hidden) - x.sum(1, keepdim=True)) ** 2).mean()
        return loss


def digest(state):
    """Of every bit of a state_dict, however nested."""
    if isinstance(state, torch.Tensor):
        data = state.detach().contiguous().numpy().tobytes()
    elif isinstance(state, dict):
        data = repr(sorted((str(key), digest(value)) for key, value in state.items())).encode()
    elif isinstance(state, list | tuple):
        data = repr([digest(item) for item in state]).encode()
    else:
        data = repr(state).encode()
    return hashlib.sha256(data).hexdigest()[:16]
