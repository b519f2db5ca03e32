"""The peer's loops for a layered model. Both sum gradients while the backward pass goes on."""

import logging
import os
import socket
from collections.abc import Callable, Iterator
from datetime import timedelta
from typing import Any

import numpy as np
import torch
from torch import Tensor, distributed, nn
from torch.distributed.algorithms.ddp_comm_hooks.default_hooks import fp16_compress_hook

from benchmarks.harness.gloo import choose_congestion_control, wrap_in_ddp
from benchmarks.harness.layered_trainer import Learner
from benchmarks.harness.records import Desk, Ready
from benchmarks.harness.trainer import Part
from benchmarks.harness.workload import Workload
from benchmarks.sst.launch import START_PATIENCE_S, Tuning
from benchmarks.sst.loader import Loader
from benchmarks.sst.pieces import Piece

LIGHTHOUSE_PORT = 7400


def batches(desk: Desk, number: int, loader: Loader) -> Iterator[tuple[int, list[Part]]]:
    """Each with its size. The trainer counts as ready once it asks for the first."""
    workload = desk.workload()
    loader.await_streams()
    desk.notebook(f"trainer-{number}").write(Ready(number))
    for batch in loader.batches():
        yield sized(batch, workload)


def sized(batch: list[tuple[Piece, int]], workload: Workload) -> tuple[int, list[Part]]:
    no_incarnations = np.empty(0, np.uint64)
    parts = [
        Part(p.kind, p.keys, no_incarnations, np.arange(len(p.keys)) < fresh, p.fields(workload.kinds))
        for p, fresh in batch
    ]
    return sum(len(part.keys) for part in parts), parts


def with_ddp(desk: Desk, number: int, loader: Loader, learner: Learner, halved: bool = False) -> None:
    """If `halved`, gradients travel as float16, through PyTorch's own hook."""
    workload = desk.workload()
    meet = Tuning.at(desk).meet or f"file://{desk.directory}/gloo"
    ddp = wrap_in_ddp(learner.model, workload.peer.gloo, meet, number, workload.training.trainers)
    if halved:
        ddp.register_comm_hook(None, fp16_compress_hook)
    learner.warm_up(ddp)
    choose_congestion_control(workload.peer.gloo.congestion_control)
    for version, batch in enumerate(batches(desk, number, loader), start=1):
        learner.compute(ddp, version - 1, *batch)
        learner.optimizer.step()
        learner.optimizer.zero_grad()
        learner.note_step("applied", version)


def open_lighthouse(desk: Desk) -> object:
    """torchft's coordinator, which serves for as long as the result is kept."""
    from torchft.coordination import LighthouseServer

    workload = desk.workload()
    return LighthouseServer(
        f"0.0.0.0:{LIGHTHOUSE_PORT}",
        workload.training.trainers // 2 + 1,
        join_timeout_ms=workload.peer.torchft.join_ms,
        quorum_tick_ms=10,
        heartbeat_timeout_ms=workload.peer.torchft.heartbeat_ms,
    )


def sum_in_buckets(model: nn.Module, bucket_mb: float, start: Callable[[Tensor], Any]) -> list[Any]:
    """Has each backward pass `start` a bucket's sum as soon as it is full, and add that to the returned list.

    torchft's own DDP wrapper waits for each bucket in turn, and fails an assertion when a sum times out.
    """
    sums, layers = [], list(model.parameters())
    each = max(1, int(bucket_mb * 2**20 // layers[0].nbytes))
    for first in range(0, len(layers), each):
        members = layers[first : first + each]
        bucket = torch.zeros(len(members), *members[0].shape)
        for layer, part in zip(members, bucket, strict=True):
            layer.grad = part
        members[0].register_post_accumulate_grad_hook(lambda _, bucket=bucket: sums.append(start(bucket)))
    return sums


def with_torchft(desk: Desk, number: int, loader: Loader, learner: Learner, lighthouse_host: str) -> None:
    """The quorum is found during the forward pass. Each node needs a host name that the others can dial."""
    import torchft

    logging.disable(logging.CRITICAL)
    workload, model, optimizer = desk.workload(), learner.model, learner.optimizer
    os.environ["TORCH_GLOO_LAZY_INIT"] = str(int(workload.peer.gloo.lazy_init))

    def load(state: dict) -> None:
        model.load_state_dict(state["model"])
        optimizer.load_state_dict(state["optimizer"])

    learner.warm_up(model)
    store = distributed.TCPStore(socket.gethostname(), 0, is_master=True, wait_for_workers=False)
    manager = torchft.Manager(
        pg=torchft.ProcessGroupGloo(timedelta(milliseconds=workload.peer.torchft.sum_ms)),
        load_state_dict=load,
        state_dict=lambda: {"model": model.state_dict(), "optimizer": optimizer.state_dict()},
        min_replica_size=workload.training.trainers // 2 + 1,
        connect_timeout=timedelta(seconds=START_PATIENCE_S),
        rank=0,
        world_size=1,
        store_addr=socket.gethostname(),
        store_port=store.port,
        lighthouse_addr=f"http://{lighthouse_host}:{LIGHTHOUSE_PORT}",
        replica_id=f"replica{number}",
        heartbeat_interval=timedelta(milliseconds=50),
        init_sync=False,
    )
    sums = sum_in_buckets(model, workload.peer.torchft.bucket_mb, manager.allreduce)
    for batch in batches(desk, number, loader):
        version = manager.current_step()
        manager.start_quorum()
        learner.compute(model, version, *batch)
        while sums:
            sums.pop(0).wait()
        if committed := manager.should_commit():
            optimizer.step()
        optimizer.zero_grad(set_to_none=False)
        if committed and manager.is_participating():
            learner.note_step("applied", manager.current_step())
        else:
            learner.note_step("missed", None)
