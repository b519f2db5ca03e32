"""A native step takes the copy of the state as it goes, also between hooks, and whatever those write."""

import ctypes
import itertools
import mmap
import os
from importlib import import_module
from unittest.mock import Mock

import numpy as np
import pytest
import torch
from torch import optim

from headrace import HeadraceError
from headrace.core import memory_files
from headrace.core.messages import Load, Reached, Update
from headrace.core.stored.records import Decision
from headrace.trainer import device, threads
from headrace.trainer.gradients import private_mean
from headrace.trainer.gradients.private_mean import PrivateMean
from headrace.trainer.interfaces import StateChanged
from headrace.trainer.loop.driver import ReplicaDriver
from headrace.trainer.optimizer import optimizing, rules, sweep
from headrace.trainer.state import moment_hashes, tensor_copies
from headrace.trainer.state.replica import TorchReplica
from headrace.trainer.state.step_hooks import StepHooks
from headrace.trainer.state.tensor_copies import Form, TensorCopies
from headrace.transport.memory import private_view
from tests.needs import needs_pytorch
from tests.trainer.test_early import LARGE, moment_of
from tests.trainer.test_moment_hashes import CHANGES, trained, whole_digest
from tests.trainer.test_sweep import OPTIMIZERS, Pair, pieces  # noqa: F401

pytestmark = pytest.mark.skipif(not rules.NATIVE, reason="the kernel is for x86-64 with AVX2")


@pytest.fixture(autouse=True)
def counts_holders():
    needs_pytorch("2.8", "Moving a moment")


def step(pair, number, unused=()):
    """As the driver does it. The copy must then be the version before."""
    replica = pair.replica
    held = replica.check_before_step()
    replica.keep_copy()
    pair.step(number, unused)
    after = replica.save()
    replica.put_back()
    assert replica.check_digest() == held
    replica.load(after)


def update(replica):
    replica.check_before_step()
    replica.keep_copy()
    replica.apply(np.ones(replica.spec.elements, "f4"), 1.0)
    return replica.digest()


def stepped(**options):
    pair = Pair(fused=True, **options)
    return pair, [update(pair.replica) for _ in range(3)][-1]


def address_of(tensor):
    return torch._C._data_address(tensor)


def flip_unseen(tensor):
    """As faulty memory does."""
    ctypes.c_uint8.from_address(address_of(tensor) + 1000).value ^= 1


@pytest.mark.parametrize("name", OPTIMIZERS)
def test_the_copy_is_the_version_before(name):
    pair = Pair(**OPTIMIZERS[name])
    for number, unused in enumerate([(), (), (0, 3), ()]):
        step(pair, number, unused)


@pytest.mark.parametrize("hooks", ["", "pre", "post"])
def test_a_usual_round_reads_no_large_moment_twice_and_copies_none(hooks, monkeypatch):
    pair, _ = stepped()
    model, optimizer, _ = pair.own
    if hooks:
        getattr(optimizer, f"register_step_{hooks}_hook")(lambda *_: [moment_of(pair.own).norm()].clear())
    read, copied, copy, addresses = [], [], tensor_copies._copy, set()
    monkeypatch.setattr(
        moment_hashes, "hash_tensors", lambda each: read.extend(each) or device.hash_tensors(each)
    )
    monkeypatch.setattr(tensor_copies, "_copy", lambda to, each: copied.extend(each) or copy(to, each))
    for _ in range(4):
        update(pair.replica)
        addresses.add(address_of(moment_of(pair.own)))
    moments = {id(each) for n in LARGE for each in optimizer.state[model[n]].values() if each.dim()}
    assert len(addresses) == 2 and not moments & {*map(id, read + copied)}
    assert sum(each is model[0] for each in read) == (8 if hooks == "post" else 4)
    assert sum(each is model[0] for each in copied) == (4 if hooks == "pre" else 0)


@pytest.mark.parametrize("change", CHANGES)
def test_the_check_before_a_step_sees(change, monkeypatch):
    monkeypatch.setattr(sweep, "LEAST_BYTES", 0)
    rig, _ = trained()
    held = update(rig.replica)
    assert rig.replica.check_before_step() == held and rig.replica._moments.unread()
    CHANGES[change](rig)
    assert rig.replica.check_before_step() == whole_digest(rig) != held


SLY_CHANGES = {
    "an address": lambda moment: ctypes.memset(moment.data_ptr(), 1, 1),
    "DLPack": lambda moment: np.from_dlpack(moment).fill(1),
    "its storage": lambda moment: moment.untyped_storage().fill_(1),
    "a view": lambda moment: moment.data[3].zero_(),
    "its strides": lambda moment: setattr(moment, "data", moment.data.as_strided(moment.shape, (1, 1031))),
    "its sign": lambda moment: setattr(moment, "data", torch._neg_view(moment.data)),
    "another tripwire": lambda moment: [moment.data.add_(1), torch._lazy_clone(moment)],
}


@pytest.mark.parametrize("change", SLY_CHANGES)
def test_a_tripwire_is_broken_through(change):
    pair = Pair(fused=True)
    for number in range(2):
        pair.step(number)
    before, held = pair.replica.digest(), update(pair.replica)
    _ = SLY_CHANGES[change](moment_of(pair.own))
    assert pair.replica.check_before_step() != held
    pair.replica.put_back()
    assert pair.replica.digest() == before


@pytest.mark.parametrize("how", ["stepped", "unused", "viewed", "written by a hook", "with no copy"])
def test_a_bit_that_flips_under_a_tripwire_stops_the_next_update(how):
    pair, held = stepped()
    replica, mean = pair.replica, np.ones(pair.replica.spec.elements, "f4")
    flip_unseen(moment_of(pair.own))
    assert replica.check_before_step() == held
    mean[-len(pair.own[0])] = how != "unused"
    _ = moment_of(pair.own).detach() if how == "viewed" else None
    if how == "written by a hook":
        pair.own[1].register_step_pre_hook(lambda *_: [moment_of(pair.own).zero_()].clear())
    if how != "with no copy":
        replica.keep_copy()
    with pytest.raises(StateChanged):
        replica.apply(mean, 1.0)


def test_it_is_found_before_a_save_and_at_once_by_a_replica_that_repeats_its_steps():
    pair, held = stepped()
    flip_unseen(moment_of(pair.own))
    assert pair.replica.check_digest() != held
    pair, held = stepped()
    pair.replica.repeat(np.ones(pair.replica.spec.elements, "f4"), 1.0)
    assert pair.replica.digest() == held
    flip_unseen(moment_of(pair.own))
    assert pair.replica.check_before_step() != held


def test_a_trainer_with_such_a_bit_raises_and_holds_no_version():
    (pair, base), sent = stepped(), []
    saved, mean = pair.replica.save(), np.ones(pair.replica.spec.elements, "f4")
    driver = ReplicaDriver(1, "trainer", pair.replica, lambda: 0.0, None, None)
    memory = np.frombuffer(bytearray(mean.tobytes() + bytes(saved)), np.uint8)
    driver.connected(lambda message, *_: sent.append(message), memory, False)
    driver.on_message(Load(1, base, mean.nbytes, len(saved)), b"")
    for version in (2, 3):  # the first is repeated
        driver.on_message(Update(Decision(version, driver.machine.state), 0, version), b"")
    flip_unseen(moment_of(pair.own))
    with pytest.raises(HeadraceError, match="memory is faulty"):
        driver.on_message(Update(Decision(4, driver.machine.state), 0, 4), b"")
    assert [message.version for message in sent if isinstance(message, Reached)] == [1, 2, 3, -1]


@pytest.mark.parametrize("name", ["Adam", "unfused", "SGD"])
@pytest.mark.parametrize("stepped_pieces", [1, 2, 6])
def test_ctrl_c_between_the_kernel_and_its_caller_loses_nothing(name, stepped_pieces, monkeypatch):
    class Interrupted:
        left = stepped_pieces

        def step(self, *arguments, kernel=rules.kernel):
            hashes, self.left = kernel.step(*arguments), self.left - 1
            if not self.left:
                raise KeyboardInterrupt
            return hashes

    replica = Pair(**OPTIMIZERS[name]).replica
    held = [update(replica) for _ in range(2)][-1]
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(rules, "kernel", Interrupted())
        patch.setattr(sweep.hashing, "usable_threads", lambda: 1)
        update(replica)
    assert replica.check_digest() != held
    replica.put_back()
    assert replica.check_digest() == held


def first(optimizer):
    return optimizer.param_groups[0]["params"][0]


def moment(optimizer):
    return optimizer.state[first(optimizer)]["exp_avg"]


WRITES = {
    "nothing": lambda optimizer: first(optimizer).grad.norm(),
    "a gradient": lambda optimizer: first(optimizer).grad.numpy().put(5, 7),
    "all gradients": lambda optimizer: torch.nn.utils.clip_grad_value_(
        optimizing.parameters_of(optimizer), 1
    ),
    "another gradient": lambda optimizer: setattr(first(optimizer), "grad", first(optimizer).grad * 2),
    "no gradient": lambda optimizer: setattr(first(optimizer), "grad", None),
    "the moment as gradient": lambda optimizer: setattr(first(optimizer), "grad", moment(optimizer)),
    "a weight": lambda optimizer: first(optimizer).data.clamp_(0),
    "a moment": lambda optimizer: moment(optimizer).mul_(0.5),
    "a moment through NumPy": lambda optimizer: moment(optimizer).numpy().put(5, 7),
    "another moment": lambda optimizer: optimizer.state[first(optimizer)].update(
        exp_avg=moment(optimizer) / 2
    ),
    "no state": lambda optimizer: optimizer.state.pop(first(optimizer), None),
    "the rate": lambda optimizer: optimizer.param_groups[0].update(lr=0.5),
    "a switch": lambda optimizer: optimizer.param_groups[0].update(maximize=True),
}


@pytest.mark.parametrize("when", ["pre", "post"])
@pytest.mark.parametrize("written", WRITES)
def test_a_hook_gives_plain_pytorchs_bits_though_it_writes(written, when, pieces):  # noqa: F811
    pair = Pair(fused=True)
    pair.step(0)
    for _, optimizer, _ in (pair.own, pair.plain):
        getattr(optimizer, f"register_step_{when}_hook")(lambda each, *_: [WRITES[written](each)].clear())
    for number in (1, 2, 3):
        pieces.clear()
        step(pair, number)
        assert bool(pieces) == ((written, when) != ("the moment as gradient", "pre"))


def test_hooks_run_in_pytorchs_order_and_see_what_they_would_there(pieces):  # noqa: F811
    def seen_on(side):
        def hook(name):
            def look(each, *call):
                if each is optimizer:
                    weight = first(optimizer)
                    seen.append((name, len(call), device.digest([weight, weight.grad, moment(optimizer)])))

            return look

        optimizer, seen = side[1], []
        module = import_module("torch.optim.optimizer")
        for when in ("pre", "post"):
            handles.append(getattr(module, f"register_optimizer_step_{when}_hook")(hook(f"global {when}")))
            handles.append(getattr(optimizer, f"register_step_{when}_hook")(hook(when)))
        return seen

    pair, handles = Pair(fused=True), []
    pair.step(0)
    try:
        ours, plain = seen_on(pair.own), seen_on(pair.plain)
        step(pair, 1)
    finally:
        for handle in handles:
            handle.remove()
    assert ours == plain and len(ours) == 4 and pieces


def test_a_closure_that_a_hook_passes_on_is_called_first():
    def hook(optimizer, args, kwargs):
        return args, {"closure": lambda: first(optimizer).grad.neg_()}

    pair = Pair(fused=True)
    for side in (pair.own, pair.plain):
        side[1].register_step_pre_hook(hook)
    for number in range(2):
        step(pair, number)


def test_a_hook_that_writes_and_then_raises_leaves_the_copy_whole():
    def spoil(optimizer, *_):
        moment(optimizer).zero_(), first(optimizer).data.zero_()
        raise ZeroDivisionError

    pair, held = stepped()
    pair.own[1].register_step_pre_hook(spoil)
    with pytest.raises(ZeroDivisionError):
        update(pair.replica)
    pair.replica.put_back()
    assert pair.replica.check_digest() == held


@pytest.mark.parametrize("clip_norm", [None, 0.5])
@pytest.mark.parametrize("wire", ["float32", "bfloat16", "int8"])
def test_declared_hooks_give_the_bits_of_the_whole_step(wire, clip_norm, pieces, monkeypatch):  # noqa: F811
    def digests():
        model, optimizer, _ = Pair(fused=True).plain
        hooks = StepHooks(WRITES["a gradient"], lambda each: moment(each).add_(torch.randn(())))
        replica = TorchReplica(model, optimizer, clip_norm=clip_norm, wire_dtype=wire, hooks=hooks)
        for _ in range(3):
            for weight in model:
                weight.grad = torch.randn_like(weight)
            replica.write_gradient(mean := np.zeros(replica.spec.elements, "f4"), 1)
            pieces.clear()
            replica.keep_copy()
            replica.apply(mean, 1.0)
            yield replica.digest()
            replica.repeat(mean, 1.0)
            yield replica.digest()

    swept = [*digests()]
    assert pieces and swept[::2] == swept[1::2]
    monkeypatch.setattr(sweep, "LEAST_BYTES", 1 << 60)
    assert [*digests()] == swept and not pieces


@pytest.mark.parametrize("keeps", [False, True])
def test_a_hook_is_lent_the_stagers_pages_and_can_neither_spoil_nor_lose_them(keeps):
    def hook(optimizer, *_):
        gradient = first(optimizer).grad
        assert np.shares_memory(gradient.numpy(), private)
        gradient[0, 0] = 5
        kept.extend([gradient] * keeps)

    (pair, _), kept = stepped(), []
    replica, fd = pair.replica, memory_files.create("mean")
    os.ftruncate(fd, replica.spec.nbytes + 64)
    shared = np.frombuffer(mmap.mmap(fd, 0), "f4")[16:]
    shared[:] = 1
    assert not replica.exposes_mean
    pair.own[1].register_step_pre_hook(hook)
    assert replica.exposes_mean
    private = PrivateMean.of(private_view(fd, 64, replica.spec.nbytes), shared)
    os.close(fd)
    replica.apply(private, 1.0)
    assert (shared == 1).all()
    shared[:] = 2
    assert private[-1] == (1 if keeps else 2) and all(each.sum() == each.numel() + 4 for each in kept)


@pytest.mark.parametrize(
    ("free", "on_host", "place"),
    [(3 * 4400, False, "meta"), (2 * 4400, False, "cpu"), (1 << 30, True, "cpu")],
)
def test_an_accelerators_copy_is_placed_and_allocated_once(free, on_host, place, monkeypatch, caplog):
    tensors, kept = [torch.empty(rows, 100, device="meta") for rows in (1, 5, 5)], TensorCopies()
    monkeypatch.setattr(tensor_copies, "free_bytes", lambda _: free)
    monkeypatch.setattr(tensor_copies, "_copy", lambda *_: None)
    kept.reserve([*map(Form.of, tensors)], 4400, on_host)
    assert ("kept on the host" in caplog.text) == (place == "cpu" and not on_host)
    monkeypatch.setattr(kept, "_allocate", None)
    for present in (tensors[:2], tensors, tensors):  # the moments come with the first step
        kept.keep(present)
        assert [each.device.type for each in kept._copies] == [place] * len(present)
        if len(present) == 3:
            kept.drop()


def test_the_trial_tells_how_large_the_copy_will_be():
    model = torch.nn.Linear(300, 300)
    replica = TorchReplica(model, optim.Adam(model.parameters()))
    for _ in range(2):
        update(replica)
    assert replica._stepped_forms == replica._copy.tensors._forms and len(replica._stepped_forms) == 8


@pytest.mark.parametrize("is_told", [True, False])
def test_a_step_reads_the_lasting_mapping_only_where_no_hook_has_written(is_told, monkeypatch):
    fd, page = memory_files.create("mean"), mmap.PAGESIZE // 4
    os.ftruncate(fd, 9 * mmap.PAGESIZE)
    shared = np.frombuffer(mmap.mmap(fd, 0), "f4")[16 : 16 + 8 * page]
    shared[:] = np.arange(len(shared))
    private = PrivateMean.of(private_view(fd, 64, shared.nbytes), shared)
    os.close(fd)
    if not is_told:
        monkeypatch.setattr(private_mean, "open", Mock(side_effect=PermissionError), raising=False)
    arrays = {n: private[2 * n * page : 2 * (n + 1) * page] for n in range(4)} | {4: np.ones(page, "f4")}
    arrays[0][-1] = -1  # its last page is also the next one's first
    found = private.for_reading(arrays)
    assert all(np.array_equal(found[n], arrays[n]) for n in arrays)
    assert [n for n in found if np.shares_memory(found[n], shared)] == [2, 3] * is_told


def test_a_copy_past_the_cache_is_exact_at_any_alignment(monkeypatch):
    monkeypatch.setattr(threads, "COLD_BYTES", 0)
    source = np.random.default_rng(0).integers(1, 256, 400, np.uint8)
    for start, length in itertools.product(range(0, 70, 3), (1, 63, 64, 65, 300)):
        target = np.zeros(400, np.uint8)
        threads.copy_on_threads([(target[start : start + length], source[5 : 5 + length])])
        assert target.tolist() == [0] * start + [*source[5 : 5 + length]] + [0] * (400 - start - length)
