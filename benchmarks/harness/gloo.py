"""DistributedDataParallel over Gloo, with the settings that decide its speed."""

import os
import socket
from contextlib import suppress

from torch import distributed, nn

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
    return nn.parallel.DistributedDataParallel(
        model, bucket_cap_mb=settings.bucket_mb, gradient_as_bucket_view=True, init_sync=False
    )


def choose_congestion_control(algorithm: str) -> None:
    """For all of this process's TCP sockets. Where the algorithm is not allowed, they keep their own."""
    for entry in os.scandir("/proc/self/fd"):
        with suppress(OSError):
            if os.readlink(entry).startswith("socket:"):
                with socket.socket(fileno=os.dup(int(entry.name))) as sock:
                    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, algorithm.encode())
