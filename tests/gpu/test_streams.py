"""A Loader's transform runs on a thread, which has a current GPU and stream of its own."""

import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import numpy as np
import pytest
import torch

import headrace
from headrace.trainer.cuda.streams import OnCallersStream

SLOW_CYCLES = 60_000_000


def test_a_transform_has_the_loops_device_and_stream(tmp_path, monkeypatch):
    """A thread's own variable plays PyTorch's current stream, so that this needs no GPU."""
    current, first, own = threading.local(), SimpleNamespace(device=0), SimpleNamespace(device=1)
    model = torch.nn.Linear(4, 1)
    with headrace.LocalRun(tmp_path), headrace.Producer(tmp_path, rank=0, node="feeder-0") as producer:
        trainer = headrace.Trainer(
            model, torch.optim.SGD(model.parameters(), 0.01), run=tmp_path, node="stager-0"
        )
        cuda = SimpleNamespace(
            is_initialized=lambda: True,
            current_stream=lambda *_: getattr(current, "stream", first),
            set_stream=lambda stream: setattr(current, "stream", stream),
        )
        monkeypatch.setattr("headrace.trainer.cuda.streams.torch", SimpleNamespace(cuda=cuda))
        cuda.set_stream(own)
        producer.put(0, x=np.ones((16, 4), np.float32))
        loader = headrace.Loader(
            4, lambda batch: (batch["x"], cuda.current_stream(), threading.get_ident()), trainer=trainer
        )
        for _, (x, stream, thread) in zip(range(3), loader, strict=False):
            assert stream is own and thread != threading.get_ident()
            (loss := model(x).square().mean()).backward()
            trainer.step(loss)
        trainer.close()


@pytest.mark.parametrize("changes_stream", [False, True])
def test_a_slow_result_is_whole_on_the_stream_that_takes_it(gpu, changes_stream):
    def slowly(value):
        result = torch.zeros(1 << 16, device="cuda")
        torch.cuda._sleep(SLOW_CYCLES)
        return {"x": result.fill_(value)}

    asking, other, sums = torch.cuda.Stream(gpu), torch.cuda.Stream(gpu), []
    with ThreadPoolExecutor(1) as threads:
        for value in range(1, 6):
            with torch.cuda.stream(asking):
                call = OnCallersStream(threads, slowly, value)
            with torch.cuda.stream(other if changes_stream else asking):
                sums.append(call.result()["x"].mean())
    torch.cuda.synchronize()
    assert [each.item() for each in sums] == [1, 2, 3, 4, 5]
