"""Which batch a step counts for: loops that fetch ahead, skip a batch, give no gradient, or fork."""

import pickle
from collections import deque
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch
from torch.utils.data import DataLoader, IterableDataset

import headrace
from tests.system.rig import until


class Site:
    """A run whose only rank and whose trainers are in the test's own process."""

    def __init__(self, directory, run):
        self.directory, self.run, self.trainers = directory, run, []
        self.producer, self._steps = headrace.Producer(directory, rank=0, node="feeder-0"), 0

    def put(self, samples):
        receipt = self.producer.put(self._steps, x=np.ones((samples, 2), np.float32))
        self._steps += 1
        until(lambda: receipt.staged, "for the samples to be staged")

    def trainer(self):
        torch.manual_seed(0)
        model = torch.nn.Linear(2, 1)
        optimizer = torch.optim.SGD(model.parameters(), 0.01)
        self.trainers.append(headrace.Trainer(model, optimizer, run=self.directory, node="stager-0"))
        return model, self.trainers[-1]

    def ledger(self):
        self.producer.close()
        self.run.wait(60)
        ledger = headrace.Ledger.open(self.directory)
        assert ledger.audit() == []
        return ledger


@pytest.fixture
def site(tmp_path, request):
    settings = {"simulation": {"ranks": 1}, "training": {"replay_share": 0.0}}
    with headrace.LocalRun(tmp_path, settings=settings | getattr(request, "param", {})) as run:
        site = Site(tmp_path, run)
        yield site
        site.producer.close()
        for trainer in site.trainers:
            trainer.close()


def backward(model, batch):
    (loss := model(batch["x"]).square().mean()).backward()
    return loss


def ahead(batches, depth):
    """Yields a batch only once `depth` later ones have been taken, or there are no more."""
    taken = deque()
    for batch in batches:
        taken.append(batch)
        if len(taken) > depth:
            yield taken.popleft()
    yield from taken


@pytest.mark.parametrize("depth", [1, 3])
def test_a_loop_that_fetches_ahead_gives_every_sample_its_true_version(site, depth):
    site.put(40)
    site.producer.close()  # the stream ends, so the loop must be told to step its last batches
    model, trainer = site.trainer()
    versions, fillers = {}, 0
    for batch in ahead(trainer.batches(4), depth):
        outcome, samples = trainer.step(backward(model, batch), batch), batch.kinds["default"]
        assert outcome.applied == samples.fresh.all()  # the others are fillers
        versions |= dict.fromkeys(samples.ids, outcome.version) if outcome.applied else {}
        fillers += not outcome.applied
    assert fillers <= depth  # one for each batch that is fetched ahead
    trainer.close()
    ledger = site.ledger()
    assert sorted(versions.values()) == sorted(list(range(1, 11)) * 4)
    assert {sample: ledger.fate(sample).version for sample in versions} == versions


@pytest.mark.parametrize("depth", [1, 3])
def test_a_loop_that_fetches_ahead_retries_its_last_samples_if_their_gradient_misses(site, depth):
    site.put(16)
    site.producer.close()
    model, trainer = site.trainer()
    outcomes = []
    for number, batch in enumerate(ahead(trainer.batches(4), depth)):
        loss = backward(model, batch)
        if number == 3:  # its link breaks, so the last samples go back to the buffer
            trainer._link.disconnect()
        outcomes.append(trainer.step(loss, batch).status)
    assert outcomes[:4] == ["applied"] * 3 + ["missed"] and outcomes.count("applied") == 4
    assert site.ledger().totals()["used"] == 16


def test_a_gradient_that_is_not_finite_is_refused_even_if_it_could_not_have_counted(site):
    site.put(4)
    model, trainer = site.trainer()
    loss = backward(model, next(trainer.batches(4)))
    model.bias.grad[0] = np.nan
    trainer._link.disconnect()
    assert trainer.step(loss).status == "refused"


def test_a_loop_that_keeps_a_batch_for_ever_still_ends(site):
    site.put(12)
    site.producer.close()
    model, trainer = site.trainer()
    batches = trainer.batches(4)
    example = next(batches)
    assert sum(trainer.step(backward(model, batch), batch).applied for batch in batches) == 2
    trainer.skip(example)
    trainer.close()
    assert site.ledger().totals()["used"] == 8


def test_a_step_that_could_mean_either_batch_raises_and_a_skip_is_explicit(site):
    site.put(24)
    model, trainer = site.trainer()
    batches = trainer.batches(4)
    first = next(batches)
    loss = backward(model, first)
    second = next(batches)  # between a backward pass and its step
    for ambiguous in (lambda: trainer.step(loss), trainer.skip):
        with pytest.raises(headrace.HeadraceError, match="2 batches are outstanding"):
            ambiguous()
    assert trainer.step(loss, first).version == 1
    with pytest.raises(headrace.HeadraceError, match="No such batch"):
        trainer.step(loss, first)
    backward(model, second)
    trainer.skip()
    assert model.weight.grad is None
    with pytest.raises(headrace.HeadraceError, match="4 batches are outstanding already"):
        list(batches)
    for batch in trainer.batches(16):  # those four were given back
        assert trainer.step(backward(model, batch)).applied
        site.producer.close()
    ledger = site.ledger()
    assert {ledger.fate(sample).reason for sample in second.kinds["default"].ids} == {"skipped"}
    assert ledger.totals()["used"] == 20


@pytest.mark.parametrize("begun", ["nothing", "forward", "backward"])
def test_a_version_that_comes_while_fetching_ahead_makes_only_a_gradient_already_begun_miss(site, begun):
    (model, trainer), (other_model, other) = site.trainer(), site.trainer()
    site.put(12)
    overtaking = backward(other_model, next(other.batches(4)))
    batches = trainer.batches(4)
    held = next(batches)
    assert other.step(overtaking).version == 1
    other.close()
    loss = None if begun == "nothing" else model(held["x"]).mean()
    if begun == "backward":
        loss.backward()
    site.put(4)
    following = next(batches)
    assert trainer.version == 1
    if begun == "forward":
        with pytest.raises(headrace.HeadraceError, match="has a gradient"):  # the update cleared none
            trainer.step(loss, held)
        loss.backward()  # autograd does not notice that the weights have changed, as it saved none
    outcome = trainer.step(backward(model, held) if loss is None else loss, held)
    assert outcome.status == ("applied" if begun == "nothing" else "missed")
    assert trainer.step(backward(model, following), following).applied


def test_a_step_without_a_gradient_raises_and_one_set_by_hand_counts(site):
    site.put(12)
    model, trainer = site.trainer()
    batches = trainer.batches(4)
    batch = next(batches)
    with pytest.raises(headrace.HeadraceError, match="No trained parameter has a gradient"):
        trainer.step(model(batch["x"]).mean())
    captured = model.bias.grad = torch.ones(1)
    assert trainer.step(1.0).version == 1

    next(batches)
    captured.fill_(2)  # all that a replayed CUDA graph does: it writes to the tensors that it captured
    with pytest.raises(headrace.HeadraceError, match="CUDA graph"):
        trainer.step(1.0)
    model.bias.grad, before = captured, model.bias.item()
    assert trainer.step(1.0).version == 2
    assert model.bias.item() == pytest.approx(before - 0.02)


def test_a_step_without_a_gradient_raises_even_if_its_batch_could_not_have_counted(site):
    def refused(batch):
        with pytest.raises(headrace.HeadraceError, match="No trained parameter has a gradient"):
            trainer.step(0.0, batch)

    site.put(24)
    model, trainer = site.trainer()
    backward(model, next(trainer.batches(4)))  # the next loop drops this gradient with its batch
    batches = trainer.batches(4)
    first, second, third, last = (next(batches) for _ in range(4))
    trainer._link.disconnect()
    refused(first)
    assert trainer.step(backward(model, first), first).status == "missed"
    refused(second)
    backward(model, second)
    trainer.skip(second)
    refused(third)
    trainer.skip(third)
    trainer.close()
    assert trainer.step(0.0, last).status == "missed"


@pytest.mark.filterwarnings("ignore:.*fork")
def test_a_dataloader_worker_gets_one_clear_error_and_its_parent_trains_on(site, caplog):
    site.put(12)
    model, trainer = site.trainer()
    batches = trainer.batches(4)
    assert trainer.step(backward(model, next(batches))).applied

    class Stream(IterableDataset):
        def __init__(self, open_batches):
            self._open_batches = open_batches

        def __iter__(self):
            return (batch["x"] for batch in self._open_batches())

    for stream in (Stream(lambda: trainer.batches(4)), Stream(lambda: batches)):
        loader = DataLoader(
            stream, batch_size=None, num_workers=1, multiprocessing_context="fork", timeout=20
        )
        with pytest.raises(headrace.HeadraceError, match="num_workers=0"):
            next(iter(loader))
    with pytest.raises(headrace.HeadraceError, match="num_workers=0"):
        pickle.dumps(trainer)  # as for workers that are spawned
    assert trainer.step(backward(model, next(batches))).version == 2
    assert "Lost the stager" not in caplog.text


@pytest.mark.parametrize(("step_ahead", "fetches"), [(False, 1), (True, 2)])
def test_a_backward_pass_outlasts_a_version_that_comes_while_the_loop_fetches(site, step_ahead, fetches):
    def join():
        model = torch.nn.Sequential(torch.nn.Linear(2, 200), torch.nn.Tanh(), torch.nn.Linear(200, 200))
        options = {"run": site.directory, "node": "stager-0", "step_ahead": step_ahead}
        site.trainers.append(headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.01), **options))
        return model, site.trainers[-1]

    def move_on_and_supply():
        """The other trainer takes a step with the batch that it holds, before any more samples come."""
        assert other.step(backward(other_model, held)).applied
        until(lambda: trainer.version == 1)
        site.put(4 * 3)

    (model, trainer), (other_model, other) = join(), join()
    site.put(8)  # one batch that it holds, and one that is on its way to it
    held = next(other.batches(4))
    site.put(4)
    batches = trainer.batches(4)
    loss = model((first := next(batches))["x"]).square().mean()
    with ThreadPoolExecutor(1) as pool:
        moved = pool.submit(move_on_and_supply)
        following = [next(batches) for _ in range(fetches)]
        moved.result()
    loss.backward()
    assert trainer.step(loss, first).status == "missed"
    other.close()
    assert trainer.step(backward(model, following[0]), following[0]).version == 2


@pytest.mark.parametrize("site", [{"drops": {"max_age_s": 8.0}}], indirect=True)
def test_what_a_loader_has_prefetched_goes_back_if_it_grew_too_old_while_the_loop_was_away(site):
    def too_old():
        return site.run.status()["samples"]["dropped"].get("too_old", 0)

    def transform(batch):
        """The first ends only once the second has been fetched."""
        until(lambda: steps or len(trainer._outstanding.prefetched) > 1)
        return batch

    (model, trainer), steps = site.trainer(), []
    trainer._supply.await_version()
    site.put(64)
    for batch in headrace.Loader(4, transform, trainer=trainer):
        steps.append(int(min(each.step.min() for each in batch.kinds.values())))
        trainer.step(backward(model, batch))
        if len(steps) == 1:
            until(too_old, "for the first step to expire")
            before = too_old()
            site.put(64)
            until(lambda before=before: too_old() >= before + 64, "for the second step to expire")
            site.put(4)
            site.producer.close()
    assert steps == [0, 2] and site.ledger().totals()["used"] == 8
