"""The `Device` of a model whose parameters are all on one CUDA device."""

import logging
import os
from collections.abc import Iterable
from functools import cached_property
from typing import Any

import torch
from torch import Tensor

from headrace.core.columns import Bytes
from headrace.trainer.batch import Placement
from headrace.trainer.cuda.digest import Digester
from headrace.trainer.cuda.gradients import DeviceGradients
from headrace.trainer.cuda.pinning import Pinning
from headrace.trainer.cuda.upload import Upload
from headrace.trainer.cuda.writer import DeviceWriter
from headrace.trainer.device import Device
from headrace.trainer.gradients import Gradients
from headrace.trainer.writer import Writer

log = logging.getLogger(__name__)


class Gpu(Device):
    pins = True

    def __init__(self, device: torch.device) -> None:
        self._device, self._digester, self._pinning = device, Digester(device), Pinning(device)

    @cached_property
    def _side_stream(self) -> torch.cuda.Stream:
        return torch.cuda.Stream(self._device)  # type: ignore[no-untyped-call]

    def gradients(self, parameters: list[Tensor], sparse: set[Tensor], halved: bool) -> Gradients:
        return DeviceGradients(parameters, sparse, halved, self._pinning)

    def writer(self, gradients: Gradients) -> Writer:
        assert isinstance(gradients, DeviceGradients)
        return DeviceWriter(gradients)

    def digest(self, state: Any) -> int:
        return self._digester.digest(state)

    def placement(self) -> Placement:
        return Upload(self._side_stream)

    def share(self, memory: Bytes) -> None:
        self._pinning.share(memory)

    def busy(self) -> bool:
        return not torch.cuda.current_stream(self._device).query()


def device_of(parameters: Iterable[Tensor]) -> Device:
    places = {parameter.device for parameter in parameters}
    if [place.type for place in places] != ["cuda"]:
        return Device()
    warn_of_a_shared_gpu(*places)
    return Gpu(*places)


def warn_of_a_shared_gpu(device: torch.device) -> None:
    """A script that only calls `.cuda()` puts every trainer of a node on its first GPU, and still runs."""
    local_rank = os.environ.get("LOCAL_RANK", "")
    if device.index == 0 and local_rank.isdecimal() and int(local_rank) % torch.cuda.device_count():
        log.warning(
            "This trainer has LOCAL_RANK=%s but its model is on GPU 0, which it probably shares: call "
            'torch.cuda.set_device(int(os.environ["LOCAL_RANK"])) before moving the model.',
            local_rank,
        )
