"""Shares of a state, saved by several replicas, make up the one file that any of them would save whole."""

import numpy as np
import pytest
import safetensors.torch
import torch
from torch import nn

from headrace.core.columns import checksum
from headrace.core.transfer.chunks import WHOLE, Share, chunk_at, chunk_bytes
from headrace.storage import snapshot
from headrace.trainer.state.replica import TorchReplica
from headrace.trainer.state.saving import ShareCopy


def finished(saving):
    saving.start()
    return saving.wait()


def stepped_replica(width):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(width, width + 1), nn.BatchNorm1d(width + 1))
    replica = TorchReplica(model, torch.optim.Adam(model.parameters()))
    replica.apply(np.full(replica.spec.elements, 0.5, np.float32), 1.0)
    return replica


@pytest.mark.parametrize("width", [3, 700])  # on the caller's thread, and on one of its own
def test_the_shares_of_three_replicas_make_up_one_file(width):
    replicas = [stepped_replica(width) for _ in range(3)]
    whole = replicas[0].save()
    replicas[2].load(whole)  # one that joined later
    shares = [Share(part, 3) for part in range(3)]
    rooms = [np.zeros(share.room(len(whole)), np.uint8) for share in shares]
    for replica, share, room in zip(replicas, shares, rooms, strict=True):
        saving = replica.begin_save(share, room)
        assert (finished(saving), saving.nbytes) == (checksum(whole), len(whole))
    chunks = []
    for number, offset in enumerate(range(0, len(whole), chunk_bytes(len(whole)))):
        at = shares[number % 3].locate(len(whole), offset)
        chunks.append(rooms[number % 3][at : at + chunk_at(len(whole), offset)].tobytes())
    assert b"".join(chunks) == whole


def test_a_tensor_that_changes_while_it_is_copied_spoils_the_share_even_if_it_is_put_back():
    weights = torch.ones(2_000_000)
    image = snapshot.image([weights])
    room = np.zeros(image.nbytes, np.uint8)
    weights[-1] = 2  # as a loop does that perturbs its weights for a forward pass
    assert finished(ShareCopy(image, WHOLE, room)) is None
    weights[-1] = 1
    assert finished(ShareCopy(image, WHOLE, room)) == checksum(snapshot.dumps([weights]))


def test_nothing_is_written_once_a_save_is_cancelled():
    """The trainer then hangs up, and its stager lends that memory to another."""
    image = snapshot.image([torch.ones(20_000_000)])
    saving = ShareCopy(image, WHOLE, room := np.zeros(image.nbytes, np.uint8))
    saving.start()
    saving.cancel()
    room[::-4096] = 7
    saving.wait()
    assert (room[::-4096] == 7).all()


def test_too_little_room_is_left_alone_and_the_size_is_reported():
    image, room = snapshot.image([torch.ones(100)]), np.zeros(400, np.uint8)
    saving = ShareCopy(image, WHOLE, room)
    assert (finished(saving), saving.nbytes, room.any()) == (None, image.nbytes, False)


def test_safetensors_itself_reads_every_kind_of_tensor_from_the_file(tmp_path):
    dtypes = torch.bool, torch.bfloat16, torch.float64, torch.uint8, torch.int32, torch.float8_e4m3fn
    tensors = [torch.arange(7).to(dtype) for dtype in dtypes]
    tensors += [torch.empty(0, 3), torch.tensor(2.5), torch.arange(10.0)[::3], torch.ones(1).expand(4)]
    (tmp_path / "state").write_bytes(snapshot.dumps(tensors))
    read = safetensors.torch.load_file(tmp_path / "state")
    assert len(read) == len(tensors)
    for number, tensor in enumerate(tensors):
        assert read[str(number)].dtype == tensor.dtype and read[str(number)].tolist() == tensor.tolist()
