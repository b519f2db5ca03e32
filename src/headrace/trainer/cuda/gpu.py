"""The `Device` of a model whose parameters are all on one CUDA device."""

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
    return Gpu(*places) if [place.type for place in places] == ["cuda"] else Device()
