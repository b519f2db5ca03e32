"""Teammates draw alike, and each one's loop ends as the first to leave has ended."""

import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest
import torch
import torch.distributed as dist

import headrace
from tests.team.loop import note
from tests.team.mixes import Mix
from tests.team.rig import Rig


def transform_the_same_rows(script):
    trainer = script.join()
    for batch, thread in headrace.Loader(
        2, lambda batch: (batch, threading.current_thread()), trainer=trainer
    ):
        assert thread is threading.current_thread()
        script.step(batch)
        trainer.close()
    note(script.folder, ended=True)


def evaluate_beside_one_trainers_thread(script):
    def evaluate(batch):
        evaluated.append(other.submit(float).result() if script.is_last else 0)
        return torch.rand(())

    evaluated, other, script.loss = [], ThreadPoolExecutor(1), evaluate
    trainer = script.join()
    del script.loss
    torch.manual_seed(0)
    for batch in trainer.batches(2):
        script.step(batch)
        if evaluated:
            break
    dist.all_gather_object(drawn := [None, None], torch.rand(()).item())
    trainer.close()
    assert evaluated and drawn[0] == drawn[1]
    note(script.folder, ended=True)


def close_with_an_exception_at_hand(error, is_failure, script):
    """The one that closes outlives the other's loop, so its exit cannot be what tells."""
    trainer, raised = script.join(), None
    try:
        for count, batch in enumerate(trainer.batches(2)):
            script.step(batch)
            if script.is_last and count == 3:
                raise error
    except headrace.HeadraceError as caught:
        raised = str(caught)
    except type(error):
        trainer.close()
    dist.barrier()
    assert "ok=True" in raised if is_failure and not script.is_last else raised is None
    note(script.folder, ended=True)


def close_as_a_batch_begins(script):
    trainer = script.join()
    for count, batch in enumerate(trainer.batches(2)):
        if dist.get_rank() and count == 3:
            break
        script.step(batch)
    trainer.close()
    note(script.folder, ended=True)


@pytest.mark.parametrize(
    ("layout", "main"),
    [
        ("tp2", transform_the_same_rows),
        ("tp2", evaluate_beside_one_trainers_thread),
        ("fsdp2", evaluate_beside_one_trainers_thread),
        ("ddp2", close_as_a_batch_begins),
        ("ddp2", partial(close_with_an_exception_at_hand, ValueError(), True)),
        ("ddp2", partial(close_with_an_exception_at_hand, KeyboardInterrupt(), True)),
        ("ddp2", partial(close_with_an_exception_at_hand, SystemExit(0), False)),
    ],
)
def test_both_loops_end_as_their_script_expects(tmp_path, layout, main):
    rig = Rig(tmp_path, Mix())
    with rig.running():
        assert (team := rig.start(layout, main)).ends() == [0, 0], "\n".join(team.logs())
        assert sum("ended" in row for row in rig.notes()) == 2
