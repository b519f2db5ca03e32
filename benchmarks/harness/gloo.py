"""DistributedDataParallel over Gloo, with the settings that decide its speed."""

import os
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import torch
from torch import Tensor, distributed, nn

from benchmarks.harness.workload import Gloo


def join_group(settings: Gloo, meet: str, rank: int, size: int) -> None:
    interface = os.environ.get("GLOO_SOCKET_IFNAME", "lo")
    os.environ["GLOO_SOCKET_IFNAME"] = ",".join([interface] * settings.links)
    os.environ["TORCH_GLOO_LAZY_INIT"] = str(int(settings.lazy_init))
    distributed.init_process_group("gloo", meet, rank=rank, world_size=size)


def wrap_in_ddp(model: nn.Module, settings: Gloo, meet: str, rank: int, size: int) -> nn.Module:
    """Join the process group at the URL `meet`. Every replica must have built the same weights.

    Call `choose_congestion_control` after the first step, when Gloo has made its links.
    """
    join_group(settings, meet, rank, size)
    ddp = nn.parallel.DistributedDataParallel(
        model, bucket_cap_mb=settings.bucket_mb, gradient_as_bucket_view=True, init_sync=False
    )
    if settings.row:
        sum_in_a_grid(ddp, settings.row, rank, size)
    return ddp


def sum_in_a_grid(ddp: nn.parallel.DistributedDataParallel, width: int, rank: int, size: int) -> None:
    """Gloo's ring takes 2N hops, one after another. A grid takes about 2 sqrt(N), for the same bytes.

    Each member of a row sums one part for it, sums that along its column, and hands it round the row.
    """
    first = rank - rank % width
    row, column = (
        distributed.new_group(list(ranks), use_local_synchronization=True)
        for ranks in (range(first, first + width), range(rank % width, size, width))
    )
    worker = ThreadPoolExecutor(1)  # so that all take the buckets in one order

    def mean(gradient: Tensor) -> Tensor:
        parts = nn.functional.pad(gradient, (0, -len(gradient) % width))
        received = torch.empty_like(parts)
        distributed.all_to_all_single(received, parts, group=row)
        own = received.view(width, -1).sum(0).div_(size)
        distributed.all_reduce(own, group=column)
        distributed.all_to_all_single(parts, own.repeat(width), group=row)
        return parts[: len(gradient)]

    def hook(_: None, bucket: distributed.GradBucket) -> torch.futures.Future[Tensor]:
        done: torch.futures.Future[Tensor] = torch.futures.Future()
        worker.submit(mean, bucket.buffer()).add_done_callback(lambda work: done.set_result(work.result()))
        return done

    ddp.register_comm_hook(None, hook)


def choose_congestion_control(algorithm: str) -> None:
    """For all of this process's TCP sockets. Where the algorithm is not allowed, they keep their own."""
    for entry in os.scandir("/proc/self/fd"):
        with suppress(OSError):
            if os.readlink(entry).startswith("socket:"):
                with socket.socket(fileno=os.dup(int(entry.name))) as sock:
                    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, algorithm.encode())
