"""Each of the faster ways gives what the plain one does."""

import sys

import numpy as np
import pytest
import torch
from torch import nn, optim

from headrace.core.columns import encode_schema
from headrace.core.errors import HeadraceError
from headrace.core.host import NOTHING
from headrace.core.messages import BatchRef, Part
from headrace.core.native.hashing import CHUNK_BYTES
from headrace.core.samples import PutId, Span
from headrace.core.stored.records import Decision
from headrace.core.transfer.chunks import WHOLE, Share
from headrace.storage import snapshot
from headrace.trainer.batch import Batch
from headrace.trainer.cuda import arriving, fast, held_state, saving
from headrace.trainer.cuda.gpu import Gpu
from headrace.trainer.cuda.pinning import TRACT_BYTES, Pinning
from headrace.trainer.cuda.writer import DeviceGradients, DeviceWriter
from headrace.trainer.gradients.gradients import Gradients
from headrace.trainer.state.normalization import RunningNorm
from headrace.trainer.state.saving import ShareCopy
from headrace.transport.memory import Arena, ArenaView
from tests.gpu.test_copies import CONFIG, with_gradients, write
from tests.gpu.test_gpu_replica import capturable, train
from tests.trainer.test_replica import Both, Zoo, make, mlp

WIRES = ["float32", "bfloat16", "int8"]


@pytest.fixture(autouse=True)
def switch(monkeypatch):
    monkeypatch.setenv(fast.VARIABLE, "1")
    return lambda setting: monkeypatch.setenv(fast.VARIABLE, setting)


def test_a_way_that_does_not_exist_is_refused(switch):
    switch("kernels,means")
    assert [way for way in fast.WAYS if fast.is_on(way)] == ["kernels", "means"]
    switch("kernel")
    with pytest.raises(HeadraceError, match="some of kernels,"):
        fast.is_on("means")


def test_where_triton_cannot_run_a_trainer_is_warned_and_has_no_kernels(monkeypatch, caplog):
    monkeypatch.setitem(sys.modules, "headrace.trainer.cuda.kernels", None)
    monkeypatch.setattr(fast, "_built_for", fast._built_for.__wrapped__)
    assert fast.kernels_for(torch.device("cuda", 0)) is None and "Triton cannot run" in caplog.text


def normed():
    return nn.Sequential(
        RunningNorm(4), nn.Linear(4, 8), nn.BatchNorm1d(8), nn.Linear(8, 2), nn.BatchNorm1d(2)
    )


@pytest.mark.parametrize(
    ("build", "optimizer"), [(Zoo, optim.AdamW), (normed, capturable), (mlp, Both), (mlp, optim.Adagrad)]
)
def test_a_replica_is_the_same_either_way(as_a_gpu, switch, build, optimizer, monkeypatch):
    monkeypatch.setattr("random.random", lambda: 0.5)
    found = []
    for setting in "01":
        switch(setting)
        pair = make(lambda: build().to(as_a_gpu), optimizer, clip_norm=0.1)
        replica, first = pair[1], pair[1].digest()
        assert isinstance(replica.hold(), held_state.HeldState) == (setting == "1")
        for _ in range(3):
            train([pair], as_a_gpu)
        replica.refuse_unshared_change()
        found.append((replica.spec, replica.state_bytes, first, replica.digest(), replica.save()))
    assert found[0] == found[1]


def test_a_statistic_that_changed_with_no_step_is_named(as_a_gpu):
    model, replica = make(lambda: normed().to(as_a_gpu))
    model[4].running_var[1] += 1
    with pytest.raises(HeadraceError, match=r"4\.running_var"):
        replica.refuse_unshared_change()
    replica.discard()
    replica.refuse_unshared_change()


def test_a_full_gpu_has_its_trial_on_the_host(as_a_gpu, monkeypatch):
    roomy = make(lambda: mlp().to(as_a_gpu))[1]
    monkeypatch.setattr(held_state, "free_bytes", lambda _: 0)
    full = make(lambda: mlp().to(as_a_gpu))[1]
    assert bytes(full.hold()) == full.save() == roomy.save() and full.spec == roomy.spec


def test_an_optimizer_that_keeps_state_outside_its_state_dict_fails_its_trial(as_a_gpu):
    class Forgetful(optim.SGD):
        def state_dict(self):
            return super().state_dict() | {"state": {}}

    with pytest.raises(HeadraceError, match="state_dict"):
        make(lambda: mlp().to(as_a_gpu), lambda parameters, lr: Forgetful(parameters, lr, momentum=0.9))


@pytest.mark.parametrize("wire", WIRES)
def test_a_mean_is_taken_from_what_arrived_under_its_token_and_from_the_host_otherwise(
    device, wire, switch, monkeypatch
):
    switch("means")
    monkeypatch.setattr(arriving, "LEAST_BYTES", 800)
    pinning = Pinning(device)
    gradients = DeviceGradients(with_gradients(device, torch.float32), set(), wire, pinning)
    size, rng = gradients.wire.nbytes // 4, np.random.default_rng(0)
    early, late = (rng.integers(1 << 29, size=gradients.elements, dtype="i4").view("f4") for _ in range(2))

    def hear(token, *ranges):
        gradients.mean_ready(token, early, [*ranges])

    def places_from_early(token, decision=None):
        with gradients.applying(token, decision):
            gradients.take_mean(late)
        taken = gradients.wire.view(torch.uint8)[: 4 * size].cpu().numpy().view("i4")
        assert ((taken == early.view("i4")[:size]) | (taken == late.view("i4")[:size])).all()
        return np.flatnonzero(taken == early.view("i4")[:size]).tolist()

    hear(1, (300, 400))
    hear(1, (100, 200), (size - 5, gradients.elements))
    hear(1, (0, 10))  # too little to be sent yet
    expected, decision = [*range(100, 200), *range(300, 400), *range(size - 5, size)], Decision(1)
    assert places_from_early(1, decision) == places_from_early(0, decision) == expected
    assert places_from_early(0, Decision(1)) == places_from_early(1) == []
    for between, token in (
        (lambda: hear(3, (0, 1)), 2),
        (lambda: pinning.share(NOTHING), 2),
        (list, 0),
        (list, 3),
    ):
        hear(2, (0, 500))
        between()
        assert places_from_early(token) == []


def test_the_next_mean_never_overwrites_one_that_the_gpu_has_yet_to_read(gpu):
    arena, pinning, parameter = Arena(), Pinning(gpu), nn.Parameter(torch.ones(TRACT_BYTES // 2, device=gpu))
    gradients, load = (
        DeviceGradients([parameter], set(), "float32", pinning),
        torch.randn(8192, 8192, device=gpu),
    )
    pinning.share(memory := ArenaView(arena.fd).data)
    vector, extremes = memory[: 4 * gradients.elements].view("f4"), []
    for token in range(1, 20):
        vector[:] = token
        gradients.mean_ready(token, vector, [(0, len(vector) * (token % 3) // 2)])
        load @ load  # so that the mean is read long after it has been installed
        with gradients.applying(token, Decision(token)):
            gradients.install(vector, None, read_only=True)
        extremes.append(torch.stack(parameter.grad.aminmax()))
    assert [each.tolist() for each in extremes] == [[token, token] for token in range(1, 20)]
    pinning.share(NOTHING)


@pytest.mark.parametrize("wire", WIRES)
def test_a_teammate_holds_writes_and_reads_only_its_own_boxes(device, wire):
    held, plain = [4, 1, 2], Gradients(with_gradients("cpu", torch.float32), set(), wire)
    ours = DeviceGradients(with_gradients(device, torch.float32), set(), wire, Pinning(device), held)
    assert len(ours.flat) == sum(len(plain.padded(plain.places[number])) for number in held)
    vector, expected = np.zeros((2, plain.elements), plain.dtype)
    assert write(plain, expected)
    writer = DeviceWriter(ours)
    assert len([*writer.stream(held, vector, 7), *writer.landed(wait=True)]) == 3 and writer.is_unchanged()
    for number, place in enumerate(plain.places):
        got, wanted = (plain.values_in(each)[plain.entries(place)] for each in (vector, expected))
        assert got.tobytes() == (wanted.tobytes() if number in held else bytes(wanted.nbytes))
    ours.flat.zero_()
    ours.take_mean(expected)
    plain.install(expected, None)
    assert all(torch.equal(ours.grad_in(n, ours.flat).cpu(), plain.parameters[n].grad) for n in held)


def saved_by(saver):
    saver.start()
    return saver.nbytes, saver.wait()


@pytest.mark.parametrize("share", [WHOLE, Share(1, 3)])
def test_a_share_of_a_save_is_the_same_through_a_window(as_a_gpu, share, monkeypatch):
    monkeypatch.setattr(saving, "WINDOW_BYTES", 2 * CHUNK_BYTES)
    model, replica = make(lambda: Zoo().to(as_a_gpu))
    shapes = (0,), (), (CHUNK_BYTES // 2,), (5, CHUNK_BYTES // 4 + 1), (3, 4, 5)
    tree = [replica.state.tree(), [torch.randn(shape, device=as_a_gpu) for shape in shapes], torch.ones(3)]
    tree[1][-1] = tree[1][-1].permute(1, 0, 2)
    rooms = np.zeros((2, 8 * CHUNK_BYTES), np.uint8)
    expected = saved_by(ShareCopy(snapshot.image(tree), share, rooms[0]))
    assert saved_by(saving.DeviceSaving.of(tree, share, rooms[1])) == expected and expected[1] is not None
    assert np.array_equal(*rooms)
    assert saved_by(saving.DeviceSaving.of(tree, share, rooms[1][:100])) == (expected[0], None)
    damaged = saving.DeviceSaving.of(tree, share, rooms[1])
    model.first.weight.data[0, 0] += 1
    assert saved_by(damaged) == (expected[0], None)


def test_the_gpu_gathers_a_batch_from_the_stagers_memory(gpu, monkeypatch):
    monkeypatch.setattr("headrace.trainer.cuda.gpu.LEAST_GATHERED_BYTES", 1)
    arena, device, rng = Arena(), Gpu(gpu), np.random.default_rng(0)
    device.share(memory := ArenaView(arena.fd).data)
    schema = encode_schema([("x", np.dtype("i2"), (50, 100), False), ("odd", np.dtype("u1"), (3,), False)])
    parts = [
        Part(Span(PutId(0, 1, 0, "k", 9), 0, count), True, [(at, at + 10_000 * count), (at, at + 3 * count)])
        for at, count in ((TRACT_BYTES - 40, 9), (4, 1), (3 * TRACT_BYTES, 2))
    ]
    ref, gathers, gather = BatchRef(1, parts, {"k": schema}), [], fast.kernels_for(gpu).gather
    monkeypatch.setattr(fast.kernels_for(gpu), "gather", lambda *given: gathers.append(gather(*given)))
    for _ in range(5):
        for start, stop in (part.extents[0] for part in parts):
            memory[start:stop] = rng.integers(256, size=stop - start)
        expected, batch = Batch(ref, memory, CONFIG), Batch(ref, memory, CONFIG, device.placement())
        memory[: 4 * TRACT_BYTES] = 0
        assert all(
            batch[name].is_cuda and torch.equal(batch[name].cpu(), expected[name]) for name in ("x", "odd")
        )
    assert len(gathers) == 5
    device.share(NOTHING)
