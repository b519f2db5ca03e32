"""Exact batches, and batches that are accumulated in parts, with a Trainer in the test's own process."""

import copy
import itertools
from collections import Counter
from random import Random

import numpy as np
import pytest
import torch

import headrace
from headrace.trainer.loop import accumulation
from tests.system.rig import samples

WIDTH = 400  # the model is large enough for its hooks to send


def put_all(directory, steps: int) -> None:
    random = np.random.default_rng(0)
    with headrace.Producer(directory, rank=0, node="feeder-0") as out:
        for step in range(steps):
            lengths = random.integers(1, 5, 13)
            points = headrace.Ragged(random.random((lengths.sum(), 2)), np.append(0, lengths.cumsum()))
            out.put(step, "cells", x=random.random((24, 2)))
            out.put(step, "clouds", p=points)


def loss_of(model, batch) -> torch.Tensor:
    rows = [batch["x"]] if "x" in batch else []
    if "p" in batch:
        rows += [batch["p"][at].mean(0, keepdim=True) for at in range(len(batch["p"]))]
    return model(torch.cat(rows)).square().mean()


def failing_second(model):
    calls = itertools.count()

    def of_part(part):
        if next(calls):
            raise MemoryError
        return loss_of(model, part)

    return of_part


def ids_in(batch, only_fresh: bool = False) -> list[tuple]:
    every = [tuple(each) for of_kind in batch.kinds.values() for each in of_kind.ids]
    return [each for each, is_fresh in zip(every, batch.fresh, strict=True) if is_fresh or not only_fresh]


def new_model() -> torch.nn.Module:
    torch.manual_seed(0)
    layers = torch.nn.Linear(2, WIDTH), torch.nn.Tanh(), torch.nn.Linear(WIDTH, WIDTH)
    return torch.nn.Sequential(*layers).double()


@pytest.mark.parametrize("exact", [False, True])
def test_a_gradient_that_stops_by_the_clock_is_plain_pytorchs_on_the_parts_that_were_computed(
    tmp_path, monkeypatch, exact
):
    clock, random, model = [0.0], Random(0), new_model()
    plain, trained_on, sizes, cut_to = copy.deepcopy(model), [], [], set()
    plain_optimizer = torch.optim.SGD(plain.parameters(), 0.1)
    monkeypatch.setattr(accumulation, "monotonic", lambda: clock[0])

    def of_part(part):
        clock[0] += len(part) / 4 * random.lognormvariate(0, 0.7)
        computed.extend(ids_in(part))
        if len(computed) < served or len(part) != served % 4:  # or else it is the batch's rest
            cut_to.update({len(part)} - {min(4, served)})
        return loss_of(model, part)

    with headrace.LocalRun(tmp_path, settings={"simulation": {"ranks": 1}}) as run:
        optimizer = torch.optim.SGD(model.parameters(), 0.1)
        trainer = headrace.Trainer(model, optimizer, run=tmp_path, node="stager-0")
        put_all(tmp_path, 4)
        for number, batch in enumerate(trainer.batches(30, exact=exact)):
            computed, served = [], len(batch)
            if number % 5 == 4:  # a pass whose gradient has left already, and which the loop thinks better of
                loss_of(model, batch).backward()
                with pytest.raises(headrace.HeadraceError, match="has a gradient already"):
                    trainer.accumulate(batch, of_part, 4)
                model.zero_grad()
            if number % 3 == 1 and served > 4:
                with pytest.raises(MemoryError):
                    trainer.accumulate(batch, failing_second(model), 2)
                with pytest.raises(headrace.HeadraceError, match="backward"):
                    trainer.step(0.0)
            loss = trainer.accumulate(batch, of_part, 4, seconds=None if number % 7 == 6 else 4.0)
            assert sorted(computed) == sorted(ids_in(batch))
            (expected := loss_of(plain, batch)).backward()
            assert loss == pytest.approx(expected.item())
            if trainer.step(loss).applied:
                plain_optimizer.step()
                trained_on += ids_in(batch, only_fresh=True)
                sizes.append(len(batch))
            plain.zero_grad()
        run.wait(120)
    ledger = headrace.Ledger.open(tmp_path)
    torch.testing.assert_close(ledger.state_dict(), dict(plain.state_dict()))
    assert [c.samples for version in ledger.versions() for c in version.contributions] == sizes
    assert sorted(trained_on) == sorted(samples(ledger, "used")) and len(set(sizes)) > 2
    assert len(trained_on) == ledger.totals()["staged"] and ledger.audit() == []
    assert cut_to <= (set() if exact else {2, 3})


@pytest.mark.parametrize("replay_share", [0.0, 0.5])
def test_exact_batches_are_whole_from_the_first_to_the_last_and_use_each_sample_once(tmp_path, replay_share):
    model, fresh = new_model(), Counter()
    settings = {"simulation": {"ranks": 1}, "training": {"replay_share": replay_share}}
    with headrace.LocalRun(tmp_path, settings=settings) as run:
        optimizer = torch.optim.SGD(model.parameters(), 0.1)
        trainer = headrace.Trainer(model, optimizer, run=tmp_path, node="stager-0")
        with pytest.raises(ValueError, match="exact=True or max_bytes"):
            trainer.batches(4, 100, exact=True)
        put_all(tmp_path, 3)
        for _ in itertools.islice(trainer.batches(7), 1):  # this leaves a short batch on its way
            pass
        for batch in headrace.Loader(32, copy.copy, exact=True, trainer=trainer):
            assert len(batch) == 32
            (loss := loss_of(model, batch)).backward()
            if trainer.step(loss).applied:
                fresh.update(ids_in(batch, only_fresh=True))
        run.wait(120)
    ledger = headrace.Ledger.open(tmp_path)
    assert sorted(fresh.elements()) == sorted(samples(ledger, "used"))
    assert len(fresh) == ledger.totals()["staged"] and ledger.audit() == []
