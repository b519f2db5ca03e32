"""Has a team's validation count each case once, in a synced sum and in TorchMetrics.

Lightning divides a loader among its processes, and so sums over them. Here a loader stays whole unless the
script divides it. Teammates that have the same result from the same batches have done one piece of work.
"""

import pickle
from functools import partial
from types import SimpleNamespace
from typing import Any

import lightning.pytorch as pl
import torch
import torch.distributed as dist
import xxhash
from torchmetrics import Metric
from torchmetrics.utilities.distributed import gather_all_tensors

from headrace.storage import snapshot


class TeamValidation(pl.Callback):
    def __init__(self, sharers: int) -> None:
        self.sharers = sharers  # to how many Lightning would give each case, each for its own part
        self._batches = 0  # a digest of the latest validation's

    def is_repeated(self, result: Any, group: Any = None) -> bool:
        """The whole team must ask. A script that names a group of its own has seen to this itself."""
        if group not in (None, dist.group.WORLD):
            return False
        dist.all_gather_object(seen := [0] * dist.get_world_size(), _digest(self._batches, result))
        return bool(self._batches) and len(set(seen)) == 1

    def on_validation_start(self, trainer: Any, pl_module: pl.LightningModule) -> None:
        self._batches = 0
        for metric in pl_module.modules():
            if isinstance(metric, Metric) and metric.dist_sync_fn is None:
                metric.dist_sync_fn = partial(self._gather, metric)

    def on_validation_batch_start(self, trainer: Any, pl_module: Any, batch: Any, *_: Any, **__: Any) -> None:
        self._batches = _digest(self._batches, batch)

    on_test_start, on_test_batch_start = on_validation_start, on_validation_batch_start

    def release(self, module: pl.LightningModule) -> None:
        self._batches = 0
        for metric in module.modules():
            if isinstance(metric, Metric) and getattr(metric.dist_sync_fn, "func", None) == self._gather:
                metric.dist_sync_fn = None

    def _gather(self, metric: Metric, state: torch.Tensor, group: Any = None) -> list[torch.Tensor]:
        """It goes by all of the metric's states, or a sum could be divided by another count."""
        if self.is_repeated(metric.metric_state, group):
            return [state] * self.sharers
        return gather_all_tensors(state, group)


def _digest(before: int, tree: Any) -> int:
    """Of its pickle, which is never loaded. What has none counts as different in each teammate."""
    digest = xxhash.xxh3_64(seed=before)
    try:
        _Pickler(SimpleNamespace(write=digest.update)).dump(tree)
    except Exception:  # each class refuses in its own way
        digest.update(f"teammate {dist.get_rank()}".encode())
    return digest.intdigest()


class _Pickler(pickle.Pickler):
    def persistent_id(self, obj: Any) -> int | None:
        """A tensor's own pickle has its address."""
        return snapshot.digest(obj) if type(obj) is torch.Tensor else None
