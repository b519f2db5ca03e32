"""Hooks send gradients during the backward pass, and what is summed is still `.grad` as it stands at `step`.

Each test runs with the host's writer, with the GPU's writer on a CPU, and on a GPU if there is one.
"""

import copy
import gc
import io
import math
import pickle
import threading
import weakref

import numpy as np
import pytest
import torch
from torch import nn, optim

from headrace.trainer.cuda.gpu import Gpu
from headrace.trainer.cuda.pinning import Pinning
from headrace.trainer.gradients import streaming
from headrace.trainer.gradients.gradients import as_real
from headrace.trainer.gradients.streaming import WINDOW_STEPS
from headrace.trainer.state.replica import TorchReplica
from headrace.transport.memory import Arena, ArenaView
from tests.core.test_int8 import assert_rounded

WIDTH, SAMPLES = 401, 3  # odd, so that parameters share elements of a bfloat16 wire


class Sink:
    """Keeps each range as it was when it was announced, as a stager that sends it at once does."""

    def __init__(self, vector):
        self.vector, self.sent = vector, np.zeros_like(vector)
        self.announced = np.zeros(len(vector), bool)
        self.is_open, self.calls = True, []
        vector.view(np.uint8)[:] = 0xFF

    def slot(self):
        return (self.vector, SAMPLES) if self.is_open else None

    def written(self, ranges):
        self.calls.append(sum(hi - lo for lo, hi in ranges) * self.vector.itemsize)
        for lo, hi in ranges:
            assert lo < hi and not self.announced[lo:hi].any()
            self.announced[lo:hi], self.sent[lo:hi] = True, self.vector[lo:hi]
            self.vector[lo:hi] = 12345  # whoever writes here again is caught below

    def whole(self):
        assert (self.vector[self.announced] == 12345).all(), "an announced range was written again"
        assert min(self.calls, default=math.inf) >= streaming.LEAST_BYTES
        return np.where(self.announced, self.sent, self.vector)


class Loop:
    """Drives a replica as a trainer does, and checks every vector that would be summed."""

    def __init__(self, model, device, wire="float32"):
        self.model, self.device = model.to(device), device
        self.replica = TorchReplica(model, optim.SGD(model.parameters(), 1e-3), wire_dtype=wire)
        self._arena = Arena()
        self._memory = ArenaView(self._arena.fd).data
        self.replica.device.share(self._memory)
        self.resends = 0
        self.early = []  # for each step, the share of the vector that hooks sent

    def begin(self):
        spec = self.replica.spec
        self.replica.begin_gradient(None)
        self.sink = Sink(self._memory[64 : 64 + spec.nbytes].view(spec.dtype))
        self.replica.begin_gradient(self.sink)

    def loss(self, model=None):
        return (model or self.model)(torch.randn(SAMPLES, WIDTH, device=self.device)).square().mean()

    def backward(self):
        self.loss().backward()

    def drain(self):
        """Announce what the hooks began, as `Trainer.step` does while a GPU is busy."""
        while self.replica.poll_hooks() and self.device.type == "cuda":
            pass

    def step(self, *parts):
        """Returns whether the gradient was finite."""
        self.begin()
        for part in parts or [self.backward]:
            part()
        self.drain()
        self.early.append(self.sink.announced.mean())
        finite = self.replica.write_gradient(self.sink.vector, SAMPLES)
        if finite and not self.replica.gradient_stands():
            self.resends += 1
            self.sink.whole()
            self.begin()
            finite = self.replica.write_gradient(self.sink.vector, SAMPLES)
            assert self.replica.gradient_stands()
        if finite and self.replica.spec.blocks:
            self.check_blocks()
        elif finite:
            expected = self.expected()
            assert self.sink.whole()[: len(expected)].tobytes() == expected.tobytes()
        self.replica.discard()
        return finite

    def run(self, steps, *parts):
        for _ in range(steps):
            assert self.step(*parts)

    def check_blocks(self):
        vector, sizes = (
            self.sink.whole(),
            [as_real(p).numel() for p in self.model.parameters() if p.requires_grad],
        )
        *grads, flags = np.split(self.expected(), np.cumsum(sizes))
        for grad in filter(len, grads):
            packed, vector = np.split(vector, [-(-len(grad) // 128) * 33])
            assert_rounded(packed, grad.astype(float))
        assert np.array_equal(vector[: len(flags)], flags)

    def expected(self):
        """The gradients and their flags, worked out apart from the code under test."""
        trained = [p for p in self.model.parameters() if p.requires_grad]
        grads = [torch.zeros_like(p) if p.grad is None else p.grad.to_dense() for p in trained]
        dtype = getattr(torch, self.replica.spec.dtype)
        values = torch.cat([as_real(g.detach()).to("cpu", dtype).flatten() for g in grads]) * SAMPLES
        if self.replica.spec.pairs:
            values = nn.functional.pad(values, (0, len(values) % 2)).bfloat16().view(torch.float32)
        flags = torch.tensor([0 if p.grad is None else SAMPLES for p in trained], dtype=dtype)
        return torch.cat([values, flags]).numpy()


@pytest.fixture(params=["host", "device", "cuda"])
def loop_of(request, monkeypatch):
    if request.param == "cuda" and not torch.cuda.is_available():
        pytest.skip("PyTorch finds no CUDA GPU here")
    device = torch.device("cuda:0" if request.param == "cuda" else "cpu")
    if request.param == "device":
        monkeypatch.setattr("headrace.trainer.state.replica.device_of", lambda _: Gpu(device))
        monkeypatch.setattr("headrace.trainer.cuda.pinning.Pinning._pin", lambda *_: None)
    torch.manual_seed(0)
    loops, threads = [], torch.get_num_threads()
    torch.set_num_threads(1)

    def make(model=None, **options):
        loops.append(Loop(model or layers(), device, **options))
        return loops[-1]

    yield make
    torch.set_num_threads(threads)
    for loop in loops:
        loop.replica.device.share(np.empty(0, np.uint8))


def layers(count=4):
    return nn.Sequential(*(nn.Linear(WIDTH, WIDTH) for _ in range(count)))


class Mixed(nn.Module):
    """Every kind of parameter, each large enough to be sent from its own hook."""

    def __init__(self):
        super().__init__()
        self.first, self.unused, self.tied, self.frozen = (nn.Linear(WIDTH, WIDTH) for _ in range(4))
        self.tied.weight = self.first.weight
        self.frozen.requires_grad_(False)
        self.table = nn.Embedding(WIDTH, WIDTH, sparse=True)
        self.norm = nn.BatchNorm1d(WIDTH)
        self.one, self.empty = nn.Parameter(torch.ones(())), nn.Parameter(torch.ones(0))
        self.wave = nn.Parameter(torch.randn(WIDTH, WIDTH, dtype=torch.complex64))
        self.brain = nn.Parameter(torch.randn(WIDTH, WIDTH).bfloat16())
        self.turned = nn.Parameter(torch.randn(WIDTH, WIDTH).t())

    def forward(self, x):
        x = self.norm(self.frozen(self.tied(self.first(x)))) + self.table(torch.arange(3, device=x.device))
        x = x @ self.turned @ self.brain.float() * self.one + self.empty.sum()
        return (x.to(self.wave.dtype) @ self.wave.conj()).abs() / WIDTH


@pytest.mark.parametrize("wire", ["float32", "bfloat16"])
@pytest.mark.parametrize("build", [layers, Mixed, lambda: layers().double()])
def test_from_the_second_step_nearly_all_is_sent_during_backward(loop_of, build, wire):
    loop = loop_of(build(), wire=wire)
    if loop.replica.spec.dtype == "float64":
        loop.model.register_forward_pre_hook(lambda _, inputs: inputs[0].double())
    loop.run(4)
    assert loop.resends == 0 and loop.early[0] == 0 and min(loop.early[1:]) > 0.99


@pytest.mark.parametrize("build", [layers, Mixed])
def test_blocks_are_sent_whole_during_backward_and_again_after_a_change(loop_of, build, monkeypatch):
    monkeypatch.setattr(streaming, "LEAST_BYTES", streaming.LEAST_BYTES // 4)  # as many values as in float32
    loop = loop_of(build(), wire="int8")
    loop.run(2)
    assert loop.replica.spec.blocks and loop.resends == 0
    assert loop.early[1] * loop.replica.spec.elements > 0.996 * loop.replica._gradients.elements
    loop.run(
        1, loop.backward, lambda: [p.grad.mul_(2) for p in loop.model.parameters() if p.grad is not None]
    )
    assert loop.resends == 1


def test_a_layer_is_on_its_way_before_the_one_below_it_is_computed(loop_of):
    loop, seen = loop_of(), []

    def look(_):
        loop.drain()
        seen.append(loop.sink.announced.mean())

    loop.model[0].weight.register_hook(look)
    loop.run(2)
    assert seen == [0, pytest.approx(0.75, abs=0.01)]


def test_accumulated_gradients_are_sent_in_the_last_pass_and_a_varying_count_is_not_sent_twice(loop_of):
    loop = loop_of()

    def nothing_is_sent_yet():
        assert not loop.sink.calls

    loop.run(2, loop.backward, loop.backward, nothing_is_sent_yet, loop.backward)
    for passes in (1, 3, 2, 3):
        loop.run(1, *[loop.backward] * passes)
    assert loop.resends == 0 and [round(share) for share in loop.early] == [0, 1, 0, 1, 0, 1]


def test_one_pass_too_many_is_sent_again_and_is_forgotten_in_time(loop_of):
    loop = loop_of(layers(1))
    loop.run(2)
    loop.run(3, loop.backward, loop.backward)
    assert loop.resends == 1 and loop.early[-1] > 0.99
    loop.run(2 * WINDOW_STEPS)
    assert loop.resends == 1 and loop.early[5] == 0 and loop.early[-1] > 0.99


def test_a_branch_that_is_seldom_taken_costs_one_second_send(loop_of):
    loop = loop_of()
    for step in range(12):
        loop.run(1, loop.backward if step % 3 == 2 else lambda: loop.loss(loop.model[:2]).backward())
    assert loop.resends == 1 and loop.early[1] > 0.99 and loop.early[-1] > 0.99


def weight(loop):
    return loop.model[1].weight


EDITS = {
    "data": lambda loop: weight(loop).grad.data.clamp_(-1e-6, 1e-6),
    "last hook's": lambda loop: loop.model[0].weight.grad.data[-1, -1:].add_(1),
    "one bit": lambda loop: weight(loop).grad.data.view(torch.int32)[7, 7:8].bitwise_xor_(4),
    "clipping": lambda loop: nn.utils.clip_grad_norm_(loop.model.parameters(), 1e-3),
    "replaced": lambda loop: setattr(weight(loop), "grad", torch.ones_like(weight(loop))),
    "removed": lambda loop: setattr(weight(loop), "grad", None),
    "discarded": lambda loop: loop.replica.discard(),
    "discarded and computed again": lambda loop: (loop.replica.discard(), loop.backward()),
}


@pytest.mark.parametrize("edit", EDITS)
def test_a_gradient_that_changes_after_its_hook_is_sent_again(loop_of, edit):
    loop = loop_of()
    loop.run(2)
    loop.run(1, loop.backward, lambda: EDITS[edit](loop))
    assert loop.resends == 1 and loop.early[-1] > 0.99


def test_clipping_that_does_not_bite_and_a_gradient_that_is_copied_change_nothing(loop_of):
    loop = loop_of()

    def touch():
        nn.utils.clip_grad_norm_(loop.model.parameters(), 1e9)
        weight(loop).grad = weight(loop).grad.clone()

    loop.run(3, loop.backward, touch)
    assert loop.resends == 0 and loop.early[-1] > 0.99


def test_a_loop_with_a_gradscaler_never_sends_twice(loop_of):
    loop = loop_of(layers(1))
    scaler, optimizer = torch.amp.GradScaler(loop.device.type), optim.SGD(loop.model.parameters())

    def scaled():
        scaler.scale(loop.loss()).backward()
        scaler.unscale_(optimizer)
        scaler.update()

    loop.run(20, scaled)
    assert loop.resends == 0 and max(loop.early) == 0


def test_streaming_stops_while_clipping_bites_and_begins_again_afterwards(loop_of):
    loop = loop_of(layers(1))
    loop.run(2)
    loop.run(20, loop.backward, lambda: EDITS["clipping"](loop))
    assert loop.resends == 1
    loop.run(25)
    assert loop.resends == 1 and loop.early[-1] > 0.99


def test_gradients_that_are_set_by_hand_go_at_step(loop_of):
    loop = loop_of()

    def by_hand(parameters):
        for parameter in parameters:
            parameter.grad = torch.randn_like(parameter)

    loop.run(3, lambda: by_hand(loop.model.parameters()))
    assert loop.early == [0, 0, 0] and loop.sink.calls
    loop.run(3, lambda: loop.loss(loop.model[:3]).backward(), lambda: by_hand(loop.model[3].parameters()))
    assert loop.resends == 0 and loop.early[-1] == pytest.approx(0.75, abs=0.01)


@pytest.mark.filterwarnings("ignore:Using backward.. with create_graph")
def test_autograd_grad_sends_nothing_and_a_graph_of_the_gradient_does_no_harm(loop_of):
    loop = loop_of()

    def with_penalty():
        grads = torch.autograd.grad(loss := loop.loss(), list(loop.model.parameters()), create_graph=True)
        assert not loop.sink.calls
        (loss + sum(grad.square().sum() for grad in grads)).backward()

    loop.run(2, with_penalty)
    loop.run(1, lambda: torch.autograd.backward(loop.loss(), create_graph=True))
    assert loop.resends == 0 and min(loop.early[1:]) > 0.99


@pytest.mark.parametrize("bad", [math.nan, math.inf, 1e35])
@pytest.mark.parametrize("mended", [False, True])
def test_nothing_that_is_not_finite_is_announced_and_the_loop_may_still_mend_it(loop_of, bad, mended):
    loop = loop_of()
    loop.run(2)
    spoil = torch.zeros_like(weight(loop))
    spoil[-1, -1] = bad  # in its second chunk, when the first has been written
    weight(loop).register_hook(lambda grad: grad + spoil)

    def mend():
        if mended:
            weight(loop).grad[-1, -1] = 1

    assert loop.step(loop.backward, mend) == mended
    assert 0.49 < loop.early[-1] < 0.75 and np.abs(loop.sink.sent).max() < 1e3 and loop.resends == 0


def test_a_nan_that_is_put_in_after_the_hook_is_refused(loop_of):
    loop = loop_of()
    loop.run(2)
    assert not loop.step(loop.backward, lambda: weight(loop).grad.data[0].fill_(math.nan))


@pytest.mark.parametrize(("opens", "early"), [(True, 1.0), (False, 0.5)])
def test_a_slot_that_comes_late_is_caught_up_with_and_one_that_goes_is_left_alone(loop_of, opens, early):
    loop = loop_of()
    loop.run(1)
    weight(loop).register_hook(lambda _: setattr(loop.sink, "is_open", opens))
    loop.begin()
    loop.sink.is_open = not opens
    loop.backward()
    loop.drain()
    assert loop.sink.announced.mean() == pytest.approx(early, abs=0.01)
    assert loop.replica.write_gradient(loop.sink.vector, SAMPLES) and loop.replica.gradient_stands()
    assert loop.sink.whole().tobytes() == loop.expected().tobytes()


def test_a_discard_in_the_middle_of_backward_is_noticed_and_teaches_nothing(loop_of):
    loop = loop_of()
    loop.run(2)
    handle = weight(loop).register_hook(lambda _: loop.replica.discard())
    loop.run(1, loop.backward, loop.backward)
    handle.remove()
    loop.run(1)
    assert loop.resends == 1 and loop.early[-1] > 0.99


def test_a_backward_pass_may_run_on_another_thread(loop_of):
    loop = loop_of()

    def elsewhere():
        (thread := threading.Thread(target=loop.loss().backward)).start()
        thread.join()

    loop.run(2, elsewhere)
    assert loop.resends == 0 and loop.early[-1] > 0.99


@pytest.mark.parametrize("what", ["model", "pass", "autograd", "whole autograd"])
def test_compiled_code_sends_the_right_gradient(loop_of, what, request):
    loop = loop_of(layers(2))
    request.addfinalizer(torch.compiler.reset)
    model = torch.compile(loop.model, backend="aot_eager", fullgraph=True)

    def compiled_autograd():
        compiler = torch.compile(backend="aot_eager", fullgraph=what == "whole autograd")
        loss = loop.loss(model)
        with torch._dynamo.compiled_autograd._enable(compiler):
            loss.backward()

    backward = {
        "model": lambda: loop.loss(model).backward(),
        "pass": torch.compile(loop.backward, backend="aot_eager"),
    }.get(what, compiled_autograd)
    loop.run(3, backward)
    assert loop.resends == 0 and (loop.early[-1] > 0.99 or what != "model")


def test_copies_of_the_model_have_no_hooks(loop_of):
    loop = loop_of()
    loop.run(2)
    torch.save(loop.model, file := io.BytesIO())
    saved = torch.load(io.BytesIO(file.getvalue()), weights_only=False)
    loop.begin()
    for twin in (copy.deepcopy(loop.model), pickle.loads(pickle.dumps(loop.model)), saved):
        loop.loss(twin).backward()
    loop.drain()
    assert not loop.sink.calls


def test_with_no_sink_hooks_do_nothing_and_all_is_written_at_step(loop_of):
    loop = loop_of()
    loop.run(2)
    loop.begin()
    loop.replica.begin_gradient(None)
    loop.backward()
    assert (loop.sink.vector.view(np.uint8) == 0xFF).all()
    assert loop.replica.write_gradient(loop.sink.vector, SAMPLES) and loop.replica.gradient_stands()
    assert not loop.sink.calls and loop.sink.vector.tobytes() == loop.expected().tobytes()


def test_on_a_gpu_a_hook_does_not_wait_and_nothing_is_announced_before_its_copy_is_done():
    if not torch.cuda.is_available():
        pytest.skip("PyTorch finds no CUDA GPU here")
    loop = Loop(layers(), torch.device("cuda:0"))
    loop.run(3)  # the slot is pinned, and every kernel has been loaded
    weight(loop).register_hook(lambda _: torch.cuda._sleep(1 << 30))  # about half a second

    def look():
        assert loop.replica.device.busy() and loop.sink.announced.mean() < 0.51

    loop.run(2, loop.backward, look)
    loop.replica.device.share(np.empty(0, np.uint8))
    assert loop.resends == 0 and loop.early[-1] > 0.99


def test_a_copy_that_is_under_way_is_not_announced_and_ends_before_its_slot_is_given_up(monkeypatch):
    """With a CPU's copies made to happen only when they are waited for, as a busy GPU's do."""
    device, start_download, queue = torch.device("cpu"), Pinning.start_download, []

    class Late:
        def __init__(self, *arguments):
            self.arguments = arguments
            queue.append(self)

        def query(self):
            return self not in queue

        def synchronize(self):
            while self in queue:
                start_download(*queue.pop(0).arguments)

    monkeypatch.setattr("headrace.trainer.state.replica.device_of", lambda _: Gpu(device))
    monkeypatch.setattr(Pinning, "_pin", lambda *_: None)
    monkeypatch.setattr(Pinning, "start_download", lambda *arguments: (arguments[-1], Late(*arguments)))
    loop = Loop(layers(), device)

    def look():
        assert len(queue) == 4 and not loop.sink.calls
        queue[1].synchronize()
        loop.replica.poll_hooks()
        assert loop.sink.announced.mean() == pytest.approx(0.5, abs=0.01)

    loop.run(1)
    loop.run(1, loop.backward, look)
    loop.begin()
    loop.backward()
    loop.replica.begin_gradient(None)
    assert not queue and not loop.sink.calls and loop.resends == 0


def test_a_large_tensor_is_announced_in_parts():
    loop = Loop(nn.Linear(WIDTH, 8000, bias=False), torch.device("cpu"))
    loop.run(2)
    assert loop.sink.calls[:3] == [streaming.MOST_BYTES] * 3


def test_hooks_go_with_their_replica_and_a_small_model_has_none():
    def hooked(model):
        return any(parameter._post_accumulate_grad_hooks for parameter in model.parameters())

    small, closed, dropped = nn.Linear(300, 300), layers(1), layers(1)
    replicas = [TorchReplica(model, optim.SGD(model.parameters())) for model in (small, closed, dropped)]
    assert [hooked(model) for model in (small, closed, dropped)] == [False, True, True]
    replicas[1].close()
    gone = weakref.ref(replicas.pop())
    gc.collect()
    assert gone() is None and not hooked(closed) and not hooked(dropped)
