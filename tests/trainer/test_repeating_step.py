"""A repeat that stores nothing leaves what going back and stepping again would, and finds the same faults."""

import numpy as np
import pytest

from headrace.core.stored.records import Decision
from headrace.trainer.interfaces import StateChanged
from headrace.trainer.optimizer import rules
from headrace.trainer.state import tensor_copies
from tests.trainer.test_copying_step import counts_holders, flip_unseen, update  # noqa: F401
from tests.trainer.test_early import moment_of
from tests.trainer.test_sweep import OPTIMIZERS, Pair

pytestmark = pytest.mark.skipif(not rules.NATIVE, reason="the kernel is for x86-64 with AVX2")


def updated(unused=False, hook=None, **options):
    """The pair, the arguments of a repeat, and the digest that the update gave."""
    pair = Pair(**options)
    replica = pair.replica
    base = [update(replica) for _ in range(2)][-1]
    mean = np.random.default_rng(0).random(replica.spec.elements, "f4") + 0.1
    mean[-len(pair.own[0])] = not unused
    if hook:
        hook(pair.own)
    replica.check_before_step()
    replica.keep_copy()
    replica.apply(mean, 1.0)
    return pair, (mean, 1.0, Decision(3, base)), replica.digest()


@pytest.mark.parametrize("name", OPTIMIZERS)
@pytest.mark.parametrize("how", ["at once", "with a weight unused", "after going back", "twice"])
def test_a_repeat_gives_the_same_state_and_leaves_the_copy(name, how):
    pair, again, held = updated(how == "with a weight unused", **OPTIMIZERS[name])
    replica = pair.replica
    if how == "after going back":
        replica.put_back()
        replica.digest()
    for _ in range(1 + (how == "twice")):
        replica.repeat(*again)
        assert replica.digest() == held
    assert replica.check_digest() == held
    replica.put_back()
    assert replica.check_digest() == again[2].base_state


def test_a_buffer_that_is_a_view_of_a_weight_is_no_fault():
    pair, again, held = updated(change=lambda model: model.register_buffer("row", model[0].data[0]))
    pair.replica.repeat(*again)
    assert pair.replica.digest() == pair.replica.check_digest() == held


def test_it_writes_to_no_large_tensor(monkeypatch):
    pair, again, _ = updated(fused=True)
    written = []
    monkeypatch.setattr(
        tensor_copies, "_copy", lambda to, of, copy=tensor_copies._copy: written.extend(to) or copy(to, of)
    )
    for tensor in (large := [pair.own[0][0], moment_of(pair.own)]):
        flip_unseen(tensor)
    before = [each.detach().clone() for each in large]
    pair.replica.repeat(*again)
    assert written and not {*map(id, written)} & {*map(id, large)}
    assert all(map(np.array_equal, before, (each.detach() for each in large)))
    assert pair.replica.digest() != pair.replica.check_before_step()  # the next check reads them


@pytest.mark.parametrize("when", ["pre", "post"])
@pytest.mark.parametrize("what", ["weight", "moment", "gradient"])
def test_a_registered_hook_that_writes_shows_as_a_difference(when, what):
    def register(own):
        def hook(*_):
            {"weight": own[0][0].data, "moment": moment_of(own), "gradient": own[0][0].grad}[what].mul_(2)

        getattr(own[1], f"register_step_{when}_hook")(hook)

    pair, again, held = updated(hook=register, fused=True)
    pair.replica.repeat(*again)
    plain = updated(fused=True)[2]
    assert pair.replica.digest() == plain == pair.replica.check_digest()
    assert (held == plain) == ((when, what) == ("post", "gradient"))


@pytest.mark.parametrize("unused", [False, True])
@pytest.mark.parametrize("what", ["weight", "moment"])
def test_a_damaged_copy_confirms_nothing(what, unused):
    pair, again, _ = updated(unused, fused=True)
    live = pair.own[0][0] if what == "weight" else moment_of(pair.own)
    flip_unseen(next(copy for tensor, copy in pair.replica._copy.copied() if tensor is live))
    with pytest.raises(StateChanged):
        pair.replica.repeat(*again)


def test_nor_does_a_copy_of_another_version():
    pair, (mean, loss, decision), _ = updated(fused=True)
    with pytest.raises(StateChanged):
        pair.replica.repeat(mean, loss, Decision(3, decision.base_state + 1))
