"""A step that is made before the decision is used only if it is the very step that plain PyTorch makes."""

from collections import deque
from functools import partial
from itertools import islice

import pytest
import torch

from headrace.trainer.optimizer import optimizing, rules, sweep
from tests.needs import needs_pytorch
from tests.trainer.test_sweep import Pair, arrive

pytestmark = pytest.mark.skipif(not rules.NATIVE, reason="the kernel is for x86-64 with AVX2")
LARGE = {0, 4, 5, 7}  # the parameters that the kernel can step


@pytest.fixture
def pair(monkeypatch):
    """After one step. `late` has the parameters that the latest update has swept in place."""
    needs_pytorch("2.7", "Stepping in pieces")

    def step_in_place(swept, mean, plain=sweep.step_in_place):
        passes = plain(swept, mean)
        pair.late = {each.swept.number for each in passes}
        return passes

    with optimizing.on_one_thread():
        pair = Pair(ahead=True, fused=True)
        monkeypatch.setattr(sweep, "step_in_place", step_in_place)
        pair.step(0)
        yield pair
    pair.replica.close()


def moment_of(side):
    model, optimizer, _ = side
    return optimizer.state[model[0]]["exp_avg"]


def step(pair, number, then=lambda: None, token=None):
    """The mean arrives and is stepped; then the script runs, and the replica is checked and updated."""

    def before(mean):
        arrive(pair.replica, number, mean)
        then()
        pair.replica.check_digest()
        return number if token is None else token

    pair.step(number, before=before)


def test_nothing_is_left_for_the_decision_and_no_weight_moves(pair):
    addresses = [weight.data_ptr() for weight in pair.own[0]]
    for number in range(1, 4):
        step(pair, number)
        assert not pair.late and addresses == [weight.data_ptr() for weight in pair.own[0]]


@pytest.mark.parametrize("is_told", [False, True])
def test_a_mean_that_was_not_decided_leaves_no_trace(pair, is_told):
    def before(mean):
        pair.replica.mean_ready(7, mean + 1, [(0, len(mean))])
        return arrive(pair.replica, 8, mean) if is_told else 8

    pair.step(1, before=before)
    assert pair.late == (set() if is_told else LARGE)


def test_weights_that_were_changed_only_while_they_were_read_are_stepped_again(pair):
    def before(mean):
        pair.own[0][0].data.neg_()
        arrive(pair.replica, 1, mean)
        pair.own[0][0].data.neg_()
        return 1

    pair.step(1, before=before)
    assert pair.late == {0}


def test_a_rate_that_changes_after_the_early_step_counts(pair):
    pair.plain[1].param_groups[0]["lr"] = 0.5
    step(pair, 1, lambda: pair.own[1].param_groups[0].update(lr=0.5))
    assert pair.late == {0}


def test_a_hook_that_is_added_after_the_early_step_sees_the_real_one(pair):
    def halve(optimizer, *_):
        optimizer.param_groups[0]["params"][0].grad /= 2

    pair.plain[1].register_step_pre_hook(halve)
    step(pair, 1, lambda: pair.own[1].register_step_pre_hook(halve))


def test_a_view_of_a_moment_follows_it(pair):
    view = moment_of(pair.own).numpy()
    for number in range(1, 4):
        step(pair, number)
        assert (view == moment_of(pair.plain).numpy()).all() and not pair.late


@pytest.mark.parametrize("pin", [torch.Tensor.detach, torch.Tensor.numpy, torch.Tensor.share_memory_])
def test_a_moment_that_cannot_move_is_copied_before_it_is_stepped(pair, pin):
    pinned, held = pin(moment_of(pair.own)), pair.replica.digest()
    before = moment_of(pair.plain).clone()
    step(pair, 1, pair.replica.keep_copy)
    pair.replica.put_back()
    assert not pair.late and pair.replica.digest() == held and torch.equal(torch.as_tensor(pinned), before)


def test_an_unseen_write_to_a_moment_before_the_early_step_fails_that_versions_check(pair):
    held = pair.replica.digest()
    moment_of(pair.own).data[5] = 1
    arrive(pair.replica, 1, torch.ones(pair.replica.spec.elements).numpy())
    assert pair.replica.check_digest() != held


def test_an_unseen_write_to_a_moment_after_the_early_step_fails_the_next_check(pair):
    replica, mean = pair.replica, torch.ones(pair.replica.spec.elements).numpy()
    arrive(replica, 1, mean)
    moment_of(pair.own).data[5] = 1
    replica.apply(mean, 1.0, 1)
    held = replica.digest()
    assert replica.check_digest() != held


@pytest.mark.parametrize("token", [None, 99], ids=["used", "void"])
def test_the_copy_is_of_the_version_before_even_while_the_next_is_stepped(pair, token):
    replica = pair.replica
    for number in range(1, 4):
        held = replica.digest()
        step(pair, number, replica.keep_copy, token)
    arrive(replica, 4, torch.ones(replica.spec.elements).numpy())
    replica.put_back()
    assert replica.digest() == held


@pytest.mark.parametrize("stepped", [0, 3])
def test_a_step_into_the_copy_that_is_interrupted_can_be_taken_back(pair, stepped, monkeypatch):
    def work_off(pieces, mean):
        sweep.work_off(deque(islice(pieces, stepped)), mean)
        raise KeyboardInterrupt

    replica, held = pair.replica, pair.replica.digest()
    replica.keep_copy()
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(sweep, "work_off_together", work_off)
        replica.apply(torch.ones(replica.spec.elements).numpy(), 1.0)
    replica.put_back()
    assert replica.digest() == held
    step(pair, 1, replica.keep_copy)


def test_a_load_voids_what_was_stepped(pair):
    saved = pair.replica.save()
    step(pair, 1, partial(pair.replica.load, saved))
    assert pair.late == LARGE
    step(pair, 2)
    assert not pair.late


def test_it_takes_no_memory_unasked():
    assert [Pair(ahead=ahead).replica.hears_means for ahead in (False, True)] == [False, True]


def test_a_reading_that_ends_after_an_update_leaves_that_updates_moments_to_be_read(pair):
    class Overtaken(list):
        def __iter__(self):
            pair.replica.early._replaced = [(torch.ones(9), 0)]
            return super().__iter__()

    pair.replica.early._replaced = Overtaken()
    assert [pair.replica.early.has_undone_a_change() for _ in range(3)] == [False, True, False]
