"""Teammates' loops that go beyond the plain one, or that make a mistake."""

import signal
import sys
import time

import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.tensor.parallel import ColwiseParallel, parallelize_module

import headrace
from headrace.trainer.team import board
from tests.team.loop import note


def ends_by_itself(script):
    """Whichever trainer is told to, and no other, leaves in that way."""
    trainer = script.join()
    signal.signal(signal.SIGTERM, lambda *_: trainer.close())
    signal.signal(signal.SIGINT, lambda *_: sys.exit(7))
    for batch in trainer.batches(2):
        script.note_batch(batch)
        if script.is_due("raise"):
            raise ZeroDivisionError
        if script.is_due("skip"):
            trainer.skip()
        if script.is_due("hang"):  # as in a collective of NCCL's, which never notices a death
            signal.pause()
        script.step(batch)
        if script.is_due("break"):
            break
    trainer.close()


def swaps_halos(script):
    """The first trainer sends and receives more than the others do, and is once very late."""
    for count, batch in enumerate(script.join().batches(2)):
        script.note_batch(batch)
        for peer in [0] if dist.get_rank() else [1, 2]:
            (dist.recv if dist.get_rank() else dist.send)(torch.ones(1), peer)
        script.step(batch)
        if count == 1 and not dist.get_rank():
            time.sleep(1.2 * board.GRACE_LOOKS * board.LOOK_EVERY_S)


def makes_mistakes(script):
    def refused(sentence):
        return pytest.raises(headrace.HeadraceError, match=sentence)

    model, mesh = script.model, script.mesh
    with refused("needs a team|was started as a team"):
        headrace.Trainer(model, script.optimizer)
    with refused("Adafactor cannot step"):
        headrace.Trainer(model, torch.optim.Adafactor(model.parameters()), mesh=mesh)
    with refused("different models or optimizers"):
        headrace.Trainer(model, torch.optim.SGD(model.parameters(), 1 + script.is_last), mesh=mesh)
    with refused("does not fit a team of 2"):
        headrace.team_mesh(model=3)
    with refused("distributed along the mesh's"):
        layer = parallelize_module(nn.Linear(4, 4), mesh["data"], ColwiseParallel())
        headrace.Trainer(layer, torch.optim.SGD(layer.parameters()), mesh=mesh)

    trainer = script.join()
    for count, batch in enumerate(trainer.batches(2)):
        script.note_batch(batch)
        if count > 2:
            script.step(batch)
            with torch.no_grad():  # after which FSDP holds on to the weights that it has gathered
                script.loss(batch, counts=False)
            continue
        if count:
            trainer.backward(script.loss(batch))
        if count < 2:
            script.loss(batch).backward()
        with refused("different calls" if count == 2 else "trainer.backward"):
            trainer.skip() if count == 2 and script.is_last else trainer.step(1.0)
        trainer.skip()


def leaves_passes_unfinished(script):
    """Nothing of such a batch may reach the next one's gradient."""

    def does_not_synchronise(batch):
        trainer.backward(script.loss(batch))
        script.model.set_requires_gradient_sync(False)
        trainer.backward(script.loss(batch))
        script.model.set_requires_gradient_sync(True)
        with pytest.raises(headrace.HeadraceError, match="which it has not averaged"):
            trainer.step(1.0)
        trainer.skip()

    def fails_in_backward(batch):
        def fail_later(_module, _inputs, output):
            output.register_hook(lambda _: 1 / 0)

        with script.model.blocks[1].up.register_forward_hook(fail_later), pytest.raises(ZeroDivisionError):
            trainer.backward(script.loss(batch))
        trainer.skip()

    def uses_another_weight_than_its_teammate(batch):
        """The two have the same size, so FSDP sums one with the other."""

        def without_weight(layer, inputs, _output):
            return nn.functional.linear(*inputs, layer.weight.detach(), layer.bias)

        block = script.model.blocks[2]
        with (block.up if script.is_last else block.down).register_forward_hook(without_weight):
            trainer.backward(script.loss(batch))
        with pytest.raises(headrace.HeadraceError, match=r"Only some .* blocks\.2\.up\.weight"):
            trainer.step(1.0)

    trainer = script.join()
    mishaps = {1: does_not_synchronise, 3: fails_in_backward, 5: uses_another_weight_than_its_teammate}
    if not hasattr(script.model, "reset_iter_state"):  # an older FSDP finishes no pass after a failed one
        del mishaps[3]
    for count, batch in enumerate(trainer.batches(2)):
        script.note_batch(batch)
        if count in mishaps:
            mishaps[count](batch)
        else:
            script.step(batch)


def forgets_to_synchronise(script):
    for batch in script.join().batches(2):
        with script.model.no_sync():
            script.step(batch)


def scales_and_compiles(script):
    """The first scale overflows, and one overflow is in only one trainer's shard."""
    for block in script.model.blocks:
        block.compile(backend="aot_eager")
    scaler = torch.amp.GradScaler("cpu", init_scale=2.0**22)
    trainer = script.join(scaler=scaler)
    for batch in headrace.Loader(2, lambda batch: batch, trainer=trainer):
        script.note_batch(batch)
        with torch.autocast("cpu", torch.float16):
            loss = script.loss(batch)
        trainer.backward(scaler.scale(loss))
        if script.is_due("overflow"):
            script.weight.grad.to_local()[0, 0] = torch.inf
        script.note_outcome(outcome := trainer.step(loss))
        note(script.folder, step=outcome.number, scale=scaler.get_scale())


def fits(script):
    from tests.team.fit import fit  # importing Lightning takes seconds

    fit(script)


def fails_in_backward_under_ddp(script):
    """With a DDP around each of two parts."""
    model = script.model
    model.blocks, model.head = map(nn.parallel.DistributedDataParallel, (model.blocks, model.head))
    trainer = script.join()
    for count, batch in enumerate(trainer.batches(2)):
        script.note_batch(batch)
        if count in (0, 3):
            with script.weight.register_hook(lambda _: 1 / 0), pytest.raises(ZeroDivisionError):
                trainer.backward(script.loss(batch))
            trainer.skip()
        else:
            script.step(batch)
