"""One training loop with a fixed time of compute, on Headrace, on DDP and on torchft.

Each trainer shows on a shared board what it is doing, so that a pause can be aimed at a phase, and notes
there when it reached each version and with what weights.
"""

import logging
import os
import sys
import time
from datetime import timedelta
from pathlib import Path

import numpy as np
import torch
import torch.distributed as dist
from torch.nn.parallel import DistributedDataParallel

import headrace
from benchmarks.harness.model import Learner, digest
from benchmarks.harness.records import sleep_until
from benchmarks.rounds.site import choose_congestion_control

PARAMETERS, COMPUTE_S, BATCH = 1_000_000, 0.1, 16
MAX_VERSIONS = 1 << 15
COMPUTING, EXCHANGING, APPLYING = 1, 2, 3
ROW = np.dtype(
    [
        ("phase", "i8"),
        ("version", "i8"),
        ("reached_at", "f8", MAX_VERSIONS),
        ("digest", "u8", MAX_VERSIONS),
        ("samples", "i8", MAX_VERSIONS),  # of this trainer's, in that version
        ("fresh", "i8", MAX_VERSIONS),
    ]
)


def open_board(directory: Path, count: int | None = None) -> np.ndarray:
    """A row for each trainer. With `count`, a new one."""
    return np.asarray(np.memmap(directory / "board", ROW, "w+" if count else "r+", shape=count))


class Worker:
    def __init__(self, directory: Path, index: int) -> None:
        learner = Learner(PARAMETERS, 0, str(index))
        self.model, self.optimizer = learner.model, learner.optimizer
        self.optimizer.register_step_pre_hook(lambda *_: self._enter(APPLYING))
        self._row = open_board(directory)[index]
        torch.manual_seed(index)

    def forward(self, model: torch.nn.Module, version: int) -> torch.Tensor:
        self._enter(COMPUTING)
        self._began = time.monotonic()
        self._row["digest"][version] = digest(self.model.state_dict())
        x = torch.randn(2, self.model[0].in_features)
        return (model(x) - x).square().mean()

    def finish_computing(self, samples: int = BATCH) -> None:
        sleep_until(self._began + COMPUTE_S * samples / BATCH)
        self._enter(EXCHANGING)

    def reach(self, version: int) -> None:
        self._row["reached_at"][version], self._row["version"] = time.monotonic(), version

    def count(self, version: int, samples: int = BATCH, fresh: int = BATCH) -> None:
        self._row["samples"][version], self._row["fresh"][version] = samples, fresh

    def _enter(self, phase: int) -> None:
        self._row["phase"] = phase


def with_headrace(directory: Path, index: int) -> None:
    worker = Worker(directory, index)
    trainer = headrace.Trainer(worker.model, worker.optimizer, on_version=lambda v, _: worker.reach(v))
    for batch in trainer.batches(BATCH):
        if (directory / "finish").exists():
            break
        loss = worker.forward(worker.model, trainer.version)
        loss.backward()
        fresh = sum(int(samples.fresh.sum()) for samples in batch.kinds.values())
        worker.finish_computing(len(batch))
        if version := trainer.step(loss).version:
            worker.count(version, len(batch), fresh)


def with_ddp(directory: Path, count: int, index: int) -> None:
    dist.init_process_group("gloo", f"file://{directory}/store", rank=index, world_size=count)
    worker = Worker(directory, index)
    model = DistributedDataParallel(worker.model, gradient_as_bucket_view=True)
    for version in range(1, MAX_VERSIONS):
        worker.optimizer.zero_grad()
        loss = worker.forward(model, version - 1)
        worker.finish_computing()
        loss.backward()
        worker.optimizer.step()
        worker.reach(version)
        worker.count(version)
        if version == 2:
            choose_congestion_control()


def with_torchft(directory: Path, count: int, index: int) -> None:
    """The last process is the lighthouse. Its timeouts are cut far below the defaults, in its favour."""
    import torchft
    from torchft.checkpointing import HTTPTransport
    from torchft.coordination import LighthouseServer

    with open(directory / f"torchft-{index}.log", "w") as log:
        os.dup2(log.fileno(), sys.stderr.fileno())
    logging.disable(logging.CRITICAL)
    meeting = dist.FileStore(str(directory / "store"))
    if index == count:
        lighthouse = LighthouseServer(
            "127.0.0.1:0", count // 2 + 1, join_timeout_ms=1000, quorum_tick_ms=10, heartbeat_timeout_ms=200
        )
        meeting.set("lighthouse", f"http://127.0.0.1:{lighthouse.address().rpartition(':')[2]}")
        return time.sleep(3600)

    worker = Worker(directory, index)

    def load(state: dict) -> None:
        worker.model.load_state_dict(state["model"])
        worker.optimizer.load_state_dict(state["optimizer"])

    store = dist.TCPStore("127.0.0.1", 0, is_master=True, wait_for_workers=False)
    manager = torchft.Manager(
        pg=torchft.ProcessGroupGloo(timedelta(milliseconds=250)),
        load_state_dict=load,
        state_dict=lambda: {"model": worker.model.state_dict(), "optimizer": worker.optimizer.state_dict()},
        min_replica_size=count // 2 + 1,
        rank=0,
        world_size=1,
        store_addr="127.0.0.1",
        store_port=store.port,
        lighthouse_addr=meeting.get("lighthouse").decode(),
        replica_id=f"replica{index}",
        hostname="127.0.0.1",
        heartbeat_interval=timedelta(milliseconds=50),
        checkpoint_transport=HTTPTransport(timedelta(seconds=10), 0),
        init_sync=False,
    )
    # torchft's DDP wrapper fails an assertion when a sum times out, so one flat bucket is summed by hand.
    parameters = list(worker.model.parameters())
    bucket = torch.zeros(sum(sizes := [parameter.numel() for parameter in parameters]))
    for parameter, part in zip(parameters, bucket.split(sizes), strict=True):
        parameter.grad = part.view_as(parameter)
    optimizer = torchft.Optimizer(manager, worker.optimizer)
    while True:
        optimizer.zero_grad(set_to_none=False)
        before = manager.current_step()
        worker.forward(worker.model, 0).backward()  # while it heals, its weights are of no version
        worker.finish_computing()
        manager.allreduce(bucket).wait()
        optimizer.step()
        if (version := manager.current_step()) > before:
            worker.reach(version)
            worker.count(version, fresh=BATCH * manager.is_participating())


if __name__ == "__main__":
    with_headrace(Path(sys.argv[1]), int(sys.argv[2]))
