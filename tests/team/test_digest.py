import random
from itertools import pairwise, product

import pytest
import torch

from headrace.trainer.team import digest
from headrace.trainer.team.boxes import box_of, cut, do_tile
from headrace.trainer.team.digest import MASK, keyed_sum
from headrace.trainer.team.gradients import do_differ, outlines_of


@pytest.mark.parametrize("dtype", [torch.uint8, torch.bfloat16, torch.float32, torch.float64])
def test_the_sums_of_any_boxes_add_up_and_a_flipped_bit_changes_that(dtype):
    draw = random.Random(0)
    for _ in range(50):
        whole = (100 * torch.rand([draw.randint(1, 40) for _ in range(draw.randrange(4))])).to(dtype)
        sides = [pairwise([0, *sorted(draw.choices(range(size + 1), k=2)), size]) for size in whole.shape]
        boxes, expected = [*product(*sides)], keyed_sum(whole, box_of(whole))
        assert do_tile(boxes, whole.shape)
        assert sum(keyed_sum(cut(whole, box), box) for box in boxes) & MASK == expected
        whole.view(-1).view(torch.uint8)[draw.randrange(whole.nbytes)] ^= 1 << draw.randrange(8)
        assert keyed_sum(whole, box_of(whole)) != expected


def test_the_keys_are_those_of_stored_runs():
    def key(axis, place):
        value = (place + (axis + 1 << 48)) * 0x9E3779B97F4A7C15 & MASK
        value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 & MASK
        value = (value ^ value >> 27) * 0x94D049BB133111EB & MASK
        return value ^ value >> 31 | 1

    word = torch.tensor([[-3]], dtype=torch.int32)
    assert keyed_sum(word, ((5, 6), (7, 8))) == -3 * key(0, 5) * key(1, 7) * key(2, 0) & MASK


def test_the_native_sums_on_threads_are_numpys(monkeypatch):
    draw = random.Random(0)
    shapes = [[draw.randint(1, 70) for _ in range(draw.randrange(4))] for _ in range(100)]
    tensors = [torch.randint(-(1 << 31), 1 << 31, shape, dtype=torch.int32) for shape in shapes]
    boxed = [(each, box_of(each)) for each in (*tensors, torch.randn(9, 33, dtype=torch.float64))]
    monkeypatch.setattr(digest, "BYTES_PER_THREAD", 1)
    sums = digest.keyed_sums(boxed)
    monkeypatch.setattr(digest, "NATIVE", False)
    assert sums == [keyed_sum(*each) for each in boxed]


@pytest.mark.parametrize("dtype", [torch.float32, torch.float64])
def test_a_box_is_copied_to_its_place_alone_and_has_numpys_sum(dtype, monkeypatch):
    draw = random.Random(0)
    for _ in range(200):
        whole = torch.randn([draw.randint(1, 70) for _ in range(draw.randrange(4))], dtype=dtype)
        cuts = ([(0, size), tuple(sorted(draw.choices(range(size + 1), k=2)))] for size in whole.shape)
        box = tuple(map(draw.choice, cuts))
        values, (room, expected) = cut(whole, box).clone(), torch.zeros(2, *whole.shape, dtype=dtype)
        cut(expected, box).copy_(values)
        total = digest.copy_and_sum(values, box, cut(room, box))
        with monkeypatch.context() as patch:
            patch.setattr(digest, "NATIVE", False)
            assert total == keyed_sum(values, box) and torch.equal(room, expected)


def test_copies_of_a_gradient_differ_by_sign_by_order_and_in_a_value_that_is_not_sampled():
    grad = torch.randn(20_000, generator=torch.Generator().manual_seed(0))
    for own, other in (
        (grad[:9], -grad[:9]),
        (grad[:9], grad[:9].flip(0)),
        (grad, grad.index_fill(0, torch.tensor(1), 50)),
    ):
        assert do_differ(outlines_of([own, other]), 1.0)
        assert not do_differ(outlines_of([own, own * (1 + 1e-6)]), 1.0)
