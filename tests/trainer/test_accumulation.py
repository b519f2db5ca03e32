"""How `Trainer.accumulate` sizes and weights its parts, on a made-up clock and with no run."""

from math import inf
from random import Random
from statistics import fmean, stdev
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
import torch

from headrace.trainer.loop import accumulation

PARTS_IN_TIME = 8


class Rows:
    def __init__(self, values: torch.Tensor) -> None:
        self.values = values

    def __len__(self) -> int:
        return len(self.values)

    def _part(self, lo: int, hi: int) -> "Rows":
        return Rows(self.values[lo:hi])

    def _shorten(self, samples: int) -> None:
        self.values = self.values[:samples]

    def _require_mask(self) -> None:
        pass


def accumulate(monkeypatch, size=16, exact=False, fixed=0.0, spread=0.3) -> tuple[list[int], list[float]]:
    """Each part's size and each batch's time. A whole part takes 1 s, of which `fixed` is the same for any.

    Every gradient is held against plain PyTorch's on the samples that were computed.
    """
    clock, random, sizes, times_s = [0.0], Random(0), [], []
    monkeypatch.setattr(accumulation, "monotonic", lambda: clock[0])
    weight = torch.ones((), dtype=torch.float64, requires_grad=True)
    parts = Mock(driver=Mock(machine=SimpleNamespace(wants_exact=exact, due_at=lambda _: inf)))
    accumulator = accumulation.Accumulator(parts, torch.optim.SGD([weight], 0.1), None)

    def loss_of(rows: Rows) -> torch.Tensor:
        return (weight * rows.values).sin().mean()

    def timed(part: Rows) -> torch.Tensor:
        clock[0] += (fixed + (1 - fixed) * len(part) / size) * random.lognormvariate(0, spread)
        sizes.append(len(part))
        return loss_of(part)

    for _ in range(200):
        batch = Rows(torch.tensor([random.random() for _ in range(12 * size + 1)], dtype=torch.float64))
        began_at, before, weight.grad = clock[0], sum(sizes), None
        loss = accumulator.run(batch, timed, size, PARTS_IN_TIME)
        times_s.append(clock[0] - began_at)
        assert len(batch) == sum(sizes) - before and loss == pytest.approx(loss_of(batch).item())
        parts.driver.release_gradient.assert_called_with(len(batch))
        torch.testing.assert_close(weight.grad, *torch.autograd.grad(loss_of(batch), weight))
    return sizes, times_s


def test_smaller_last_parts_bring_the_ends_together_and_exact_batches_have_none(monkeypatch):
    (sizes, cut_s), (exact_sizes, whole_s) = accumulate(monkeypatch), accumulate(monkeypatch, exact=True)
    assert set(sizes) == set(range(4, 17)) and set(exact_sizes) == {16}
    assert stdev(cut_s) < 0.6 * stdev(whole_s)
    assert [fmean(cut_s), fmean(whole_s)] == pytest.approx([PARTS_IN_TIME] * 2, abs=0.15)


def test_parts_are_left_whole_where_smaller_ones_take_as_long(monkeypatch):
    sizes, times_s = accumulate(monkeypatch, fixed=1.0, spread=0.1)
    assert sum(size < 16 for size in sizes) < 0.1 * len(times_s)


@pytest.mark.parametrize("size", [1, 2, 3, 5])
def test_no_part_is_cut_to_one_sample_or_has_more_than_was_asked(monkeypatch, size):
    assert set(accumulate(monkeypatch, size)[0]) == set(range(min(2, size), size + 1))


@pytest.mark.parametrize("exact", [False, True])
@pytest.mark.parametrize("seconds", [None, 1e6])
@pytest.mark.parametrize(
    ("size", "expected"),
    [(64, [64, 36]), (16, [16, 16, 2]), (16, [16, 15, 2]), (3, [2, 2]), (2, [2, 1]), (8, [1])],
)
def test_with_time_to_spare_every_sample_is_computed(size, expected, seconds, exact):
    weight, sizes = torch.ones((), dtype=torch.float64, requires_grad=True), []
    parts = Mock(driver=Mock(machine=SimpleNamespace(wants_exact=exact, due_at=lambda _: inf)))
    accumulator = accumulation.Accumulator(parts, torch.optim.SGD([weight], 0.1), None)
    values = torch.arange(sum(expected), dtype=torch.float64)
    accumulator.run(
        Rows(values), lambda part: sizes.append(len(part)) or weight * part.values.mean(), size, seconds
    )
    assert sizes == expected
    torch.testing.assert_close(weight.grad, values.mean())


def test_batch_norm_gets_no_single_sample_even_in_parts_of_two():
    model = torch.nn.BatchNorm1d(1)
    parts = Mock(driver=Mock(machine=Mock(due_at=lambda _: inf)))
    accumulator = accumulation.Accumulator(parts, torch.optim.SGD(model.parameters()), None, model.modules())
    accumulator.run(batch := Rows(torch.randn(5, 1)), lambda part: model(part.values).mean(), 2, None)
    assert len(batch) == 5


@pytest.mark.parametrize(("slowness", "seconds", "computed"), [(1, None, 64), (2, None, 34), (2, inf, 64)])
def test_a_late_trainer_hands_in_what_it_has_when_its_batch_is_due(monkeypatch, slowness, seconds, computed):
    clock, weight = [0.0], torch.ones((), dtype=torch.float64, requires_grad=True)
    monkeypatch.setattr(accumulation, "monotonic", lambda: clock[0])
    machine = SimpleNamespace(wants_exact=False, due_at=lambda _: began_at + 4.25)
    accumulator = accumulation.Accumulator(
        Mock(driver=Mock(machine=machine)), torch.optim.SGD([weight]), None
    )

    def loss_of(part: Rows) -> torch.Tensor:
        clock[0] += slowness * len(part) / 16
        return (weight * part.values).mean()

    for _ in range(4):
        batch, began_at, weight.grad = Rows(torch.arange(64.0, dtype=torch.float64)), clock[0], None
        accumulator.run(batch, loss_of, 16, seconds)
    assert len(batch) == pytest.approx(computed, abs=2 * (computed < 64))
    torch.testing.assert_close(weight.grad, batch.values.mean())
