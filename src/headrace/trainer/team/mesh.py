"""`headrace.team_mesh`, and the checks of any mesh that a Trainer is given."""

import math
import os
from contextlib import suppress
from numbers import Integral
from typing import Any

import torch
import torch.distributed as dist
from torch._C._distributed_c10d import FileStore, HashStore, PrefixStore, Store
from torch.distributed.device_mesh import DeviceMesh, init_device_mesh
from torch.distributed.rendezvous import rendezvous

from headrace.core.errors import HeadraceError
from headrace.transport.gate import guard_pytorch
from headrace.transport.machine import MEETING_NAME, MEETING_VARIABLE

OLDEST_PYTORCH = "2.11"  # under 2.9, teams of different layouts do not reproduce each other's steps


def team_mesh(data: int | None = None, *, device: str | None = None, **others: int) -> DeviceMesh:
    """A `DeviceMesh` of this node's team, for `fully_shard`, `parallelize_module` and `Trainer(mesh=...)`.

    It starts PyTorch's default process group for the team, unless the script has done that behind
    `headrace guard` or a launcher's `--team`. It chooses each trainer's GPU by `LOCAL_RANK`. A script that
    was not started as a team is a team of one.

    Args:
        data: Among how many trainers a batch is divided: the size of the first dimension, `"data"`. The
            default takes all that the other dimensions leave.
        device: `"cuda"` or `"cpu"`. The default is a GPU, if there is one.
        **others: The sizes of more dimensions, such as `model=2`. Trainers along these get the same samples.
    """
    _check_pytorch()
    given = others if data is None else {"data": data, **others}
    if not all(isinstance(size, Integral) and size >= 1 for size in given.values()):
        raise ValueError(f"Give team_mesh each dimension's size as a whole number, 1 or more, not {given}.")
    device = device or ("cuda" if torch.cuda.is_available() else "cpu")
    if device not in ("cpu", "cuda"):
        raise ValueError(f'Give team_mesh device="cuda" or device="cpu", not {device!r}.')
    guard_pytorch(dist.is_initialized())
    if not dist.is_initialized():
        _start_group(device)
    size, across = dist.get_world_size(), math.prod(others.values())
    if (data := data or size // across) * across != size:
        raise HeadraceError(
            f"A mesh of {given} does not fit a team of {size}: start as many trainers as its sizes' product, "
            "with `headrace run --team N` or `headrace guard torchrun --standalone --nproc-per-node N`."
        )
    return init_device_mesh(device, (data, *others.values()), mesh_dim_names=("data", *others))


def _start_group(device: str) -> None:
    """Of this node's processes alone, even if torchrun has started those of several."""
    if device == "cuda":
        torch.cuda.set_device(int(os.environ.get("LOCAL_RANK", 0)) % torch.cuda.device_count())
    for variable in ("GLOO_SOCKET_IFNAME", "NCCL_SOCKET_IFNAME"):  # the gate lets no other node in
        os.environ.setdefault(variable, "lo")
    backend = "cpu:gloo,cuda:nccl" if device == "cuda" else "gloo"
    size = int(os.environ.get("LOCAL_WORLD_SIZE", 1))
    store: Store
    if meeting := os.environ.get(MEETING_VARIABLE):
        store, number = FileStore(_way_to(meeting), size), int(os.environ["RANK"])
    elif size > 1:
        prefix = f"team-{os.environ.get('GROUP_RANK')}-{os.environ.get('TORCHELASTIC_RESTART_COUNT')}"
        store = PrefixStore(prefix, next(rendezvous("env://"))[0])
        number = int(os.environ["LOCAL_RANK"])
    else:
        store, number = HashStore(), 0
    dist.init_process_group(backend, store=store, rank=number, world_size=size)


def _way_to(meeting: str) -> str:
    """A rootless container may not open its launcher's descriptors, so each trainer inherits this one."""
    with suppress(OSError):  # a wrapper may have closed it
        if os.readlink(own := f"/proc/self/fd/{os.path.basename(meeting)}").startswith(
            f"/memfd:{MEETING_NAME} "
        ):
            return own
    if meeting.startswith("/proc/") and not os.path.exists(meeting):
        raise HeadraceError(
            "This trainer is in a container that closed the file at which its team meets: have the container "
            "keep open descriptors, or start `headrace run` inside it."
        )
    return meeting


def _check_pytorch() -> None:
    if torch.__version__ < f"{OLDEST_PYTORCH}.dev0":
        raise HeadraceError(f"A team needs PyTorch {OLDEST_PYTORCH} or later: upgrade {torch.__version__}.")


def check_mesh(mesh: Any) -> None:
    _check_pytorch()
    if not isinstance(mesh, DeviceMesh) or "data" not in (mesh.mesh_dim_names or ()):
        raise TypeError('Pass as `mesh` headrace.team_mesh(), or a DeviceMesh with a dimension "data".')
    guard_pytorch(has_group=True)  # the script may have made the mesh itself
    if mesh.size() != dist.get_world_size():
        raise HeadraceError(
            f"This mesh has {mesh.size()} of the team's {dist.get_world_size()} trainers: pass the Trainer "
            "the whole mesh, and not one of its dimensions."
        )
