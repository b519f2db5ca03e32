"""Has another thread use the GPU as the loop's own thread would.

PyTorch keeps the current device and stream for each thread, and a new thread has GPU 0's default stream. Work
that it queued there would be on the wrong GPU, and in no order with a loop that has a stream of its own.
"""

from collections.abc import Callable
from concurrent.futures import Executor
from typing import Any

import torch

from headrace.trainer.optimizer.optimizing import contents


class OnCallersStream:
    """One call on a pool's thread, with the device and stream that are current where this is made."""

    def __init__(self, threads: Executor, call: Callable[..., Any], *arguments: Any) -> None:
        self._stream = torch.cuda.current_stream() if torch.cuda.is_initialized() else None  # type: ignore[no-untyped-call]
        self.future = threads.submit(self._run, call, arguments)

    def _run(self, call: Callable[..., Any], arguments: tuple[Any, ...]) -> Any:
        if self._stream is not None:
            torch.cuda.set_stream(self._stream)  # and its device
        return call(*arguments)

    def result(self) -> Any:
        """What it returned, safe to use on the stream that is current now."""
        result = self.future.result()
        if self._stream is None:
            return result
        if (now := torch.cuda.current_stream(self._stream.device)) != self._stream:
            now.wait_stream(self._stream)
            for each in contents(result):
                if isinstance(each, torch.Tensor) and each.device == now.device:
                    each.record_stream(now)  # or a later call could be given its memory while it is in use
        return result
