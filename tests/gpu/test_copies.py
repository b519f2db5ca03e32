"""Gradients, updates and batches arrive exact."""

import math

import numpy as np
import pytest
import torch
from torch import nn

from headrace.core.columns import encode_schema
from headrace.core.host import NOTHING
from headrace.core.messages import BatchRef, Part
from headrace.core.samples import PutId, Span
from headrace.core.settings.config import Config, RunSettings
from headrace.trainer.batch import Batch
from headrace.trainer.cuda.gpu import Gpu
from headrace.trainer.cuda.int8 import DeviceBlocks
from headrace.trainer.cuda.pinning import TRACT_BYTES, Pinning
from headrace.trainer.cuda.writer import DeviceGradients, DeviceWriter
from headrace.trainer.gradients.gradients import Gradients
from headrace.trainer.gradients.writer import HostWriter
from headrace.transport.memory import Arena, ArenaView
from tests.core import test_int8
from tests.trainer.test_batch import OTHER, SCHEMA, SEED, served

pytestmark = pytest.mark.usefixtures("either_way")

CONFIG = Config(RunSettings(seed=SEED))


def with_gradients(device, widest):
    torch.manual_seed(0)
    dtypes = [widest, torch.bfloat16, torch.float16, torch.complex64]
    values = [torch.randn(70, 33, dtype=dtype) for dtype in dtypes] + [torch.randn(5, 3).t(), torch.ones(())]
    parameters = [nn.Parameter(value.to(device)) for value in [*values, torch.eye(3), torch.ones(2)]]
    for parameter in parameters[:-1]:
        parameter.grad = parameter.detach() * 4
    parameters[-2].grad = parameters[-2].grad.to_sparse(1)
    return parameters


def write(gradients, vector):
    """Returns whether the gradient is finite."""
    writer = (DeviceWriter if isinstance(gradients, DeviceGradients) else HostWriter)(gradients)
    list(writer.finish(vector, 7))
    gradients.write_flags(vector, 7)
    return writer.finite


def download(pinning, source, target):
    pinning.pin(target)
    _, done = pinning.start_download([(source, target)], source[0])
    done.synchronize()


@pytest.mark.parametrize("clip_norm", [None, 3.0])
@pytest.mark.parametrize(
    ("widest", "wire"),
    [*((torch.float32, wire) for wire in ("float32", "bfloat16", "int8")), (torch.float64, "float32")],
)
def test_the_vector_is_the_same_as_on_the_host(device, widest, wire, clip_norm):
    ours = DeviceGradients(with_gradients(device, widest), set(), wire, Pinning(device))
    plain = Gradients(with_gradients("cpu", widest), set(), wire)
    vector, expected = np.full((2, plain.elements), np.nan, plain.dtype)
    assert write(ours, vector) and write(plain, expected)
    assert vector.tobytes() == expected.tobytes()
    for gradients in (ours, plain):
        gradients.install(vector, clip_norm)
    assert vector.tobytes() == expected.tobytes()
    for got, wanted in zip(ours.parameters[:-1], plain.parameters, strict=False):
        assert (got.grad.device, got.grad.stride()) == (device, got.stride())
        torch.testing.assert_close(got.grad.cpu(), wanted.grad)
    assert ours.parameters[-1].grad is None


@pytest.mark.parametrize("bad", [math.nan, math.inf, 1e35])
def test_a_gradient_that_could_spoil_a_sum_is_noticed(device, bad):
    gradients = DeviceGradients(with_gradients(device, torch.float32), set(), "float32", Pinning(device))
    gradients.parameters[0].grad[3, 3] = bad
    assert not write(gradients, np.empty(gradients.elements, np.float32))


def test_a_vector_of_several_tracts_is_copied_whole_and_nothing_beside_it(device):
    sent, pinning = torch.randn(TRACT_BYTES // 2 + 3, device=device), Pinning(device)
    room = np.zeros(len(sent) + 2, np.float32)
    download(pinning, sent, room[1:-1])
    pinning.upload(room[1:-1], back := torch.empty_like(sent))
    assert torch.equal(back, sent) and np.array_equal(room, np.pad(sent.cpu(), 1))


def test_vectors_cross_tracts_of_a_stagers_memory_which_is_pinned_until_it_is_left(gpu):
    arena, pinning = Arena(), Pinning(gpu)
    memory = ArenaView(arena.fd).data
    pinning.share(memory)
    for start, nbytes in ((TRACT_BYTES - 64, 128), (192, 2 * TRACT_BYTES), (TRACT_BYTES - 64, 128)):
        vector, sent = memory[start : start + nbytes].view(np.float32), torch.randn(nbytes // 4, device=gpu)
        download(pinning, sent, vector)
        pinning.upload(vector, back := torch.empty_like(sent))
        assert torch.equal(back, sent) and np.array_equal(vector, sent.cpu())
    tracts = [torch.from_numpy(memory[number * TRACT_BYTES :][:8]) for number in range(4)]
    assert [tract.is_pinned() for tract in tracts] == [True, True, True, False]
    pinning.share(NOTHING)
    assert not any(tract.is_pinned() for tract in tracts)


def test_memory_that_cannot_be_pinned_is_still_copied(gpu, caplog):
    arena, first, second = Arena(), Pinning(gpu), Pinning(gpu)
    memory, sent = ArenaView(arena.fd).data, torch.randn(1 << 20, device=gpu)
    vector = memory[: sent.nbytes].view(np.float32)
    for pinning in (first, second):  # CUDA refuses to register the same memory twice
        pinning.share(memory)
        download(pinning, sent.neg_(), vector)
        assert np.array_equal(vector, (sent * 1).cpu())
    first.share(NOTHING)
    assert "cannot pin" in caplog.text


def test_every_kind_of_field_reaches_the_gpu(gpu):
    schemas = {"mixed": SCHEMA, "other": OTHER}
    batch, plain = served(schemas, Gpu(gpu).placement()), served(schemas)
    assert np.array_equal(batch["record"], plain["record"])
    for pick in (
        lambda b: b.kinds["mixed"]["tile"],
        lambda b: b["xv"].values,
        lambda b: b["xv"].offsets,
        lambda b: b["cloud"].values,
    ):
        assert pick(batch).device == gpu and torch.equal(pick(batch).cpu(), pick(plain))


def test_other_batches_never_overwrite_one_that_the_gpu_has_yet_to_read(gpu):
    count, device = 1 << 22, Gpu(gpu)
    memory, schema = np.empty(count, np.uint8), encode_schema([("x", np.dtype("u1"), (), False)])
    ref = BatchRef(1, [Part(Span(PutId(0, 1, 0, "k", count), 0, count), True, [(0, count)])], {"k": schema})
    load, sums = torch.randn(8192, 8192, device=gpu), []
    for value in range(20):
        memory[:] = 255
        Batch(ref, memory, CONFIG, device.placement())  # dropped in mid-copy, as when its stager dies
        memory[:] = value
        x = Batch(ref, memory, CONFIG, device.placement())["x"]
        load @ load  # so that the sum is queued long before it runs
        sums.append(x.sum())
    assert device.busy()
    assert [int(total) for total in sums] == [value * count for value in range(20)]
    assert not device.busy()


@pytest.mark.parametrize("seed", [0, 2**31 - 9])
def test_a_device_packs_and_widens_blocks_to_the_hosts_bits(device, seed, monkeypatch):
    monkeypatch.setattr("headrace.trainer.cuda.int8.CHUNK", 70)
    source, blocks = test_int8.nasty(seed), DeviceBlocks(device)
    source[[3, 500]] = math.inf, math.nan
    expected, values = test_int8.pack(source, seed), torch.tensor(source, device=device)
    blocks.pack(values, packed := torch.empty(len(expected), dtype=torch.int32, device=device), seed)
    assert np.array_equal(packed.cpu(), expected.view(np.int32))
    blocks.widen(packed, values)
    assert np.array_equal(values.cpu(), test_int8.widen(expected), equal_nan=True)
