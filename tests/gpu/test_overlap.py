"""A GPU runs far behind its host, so `step` must send the hooks' copies while it waits for the pass."""

import time

import numpy as np
import torch

import headrace
from headrace.trainer.cuda.gpu import Gpu
from headrace.trainer.cuda.pinning import Pinning
from headrace.trainer.loop.driver import Draft


def test_a_copy_that_ends_after_backward_has_returned_is_announced_while_the_gpu_is_busy(
    tmp_path, monkeypatch
):
    """A CPU plays the GPU: no copy ends before `step`, and the pass goes on until one is announced."""
    busy_until, sent_while_busy, written = 0.0, [], Draft.written

    def note(draft, ranges):
        sent_while_busy.append(is_busy())
        written(draft, ranges)

    def is_busy(*_):
        return time.monotonic() < busy_until and not sent_while_busy

    class Loss:
        def __float__(self):
            nonlocal busy_until
            busy_until = 0.0  # reading a loss waits for the whole pass
            return 1.0

    monkeypatch.setattr("headrace.trainer.state.replica.device_of", lambda _: Gpu(torch.device("cpu")))
    monkeypatch.setattr(Pinning, "_pin", lambda *_: None)
    monkeypatch.setattr(Gpu, "busy", is_busy)
    monkeypatch.setattr(torch.cpu.Event, "query", lambda _: busy_until > 0)
    monkeypatch.setattr(Draft, "written", note)
    model = torch.nn.Linear(400, 400)
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    with headrace.LocalRun(tmp_path), headrace.Producer(tmp_path, rank=0, node="feeder-0") as producer:
        trainer = headrace.Trainer(model, optimizer, fetch_to_device=False, run=tmp_path, node="stager-0")
        producer.put(0, x=np.ones((16, 400), np.float32))
        for number, batch in zip(range(3), trainer.batches(4), strict=False):
            sent_while_busy.clear()
            model(batch["x"]).square().mean().backward()
            busy_until = time.monotonic() + 10 if number else 0.0  # nothing is streamed in the first step
            assert trainer.step(Loss()).applied and sent_while_busy[0] == bool(number)
        trainer.close()
