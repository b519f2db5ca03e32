"""Teammates draw alike, and each one's loop ends as the first to leave has ended."""

import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
import torch.distributed as dist

import headrace
from headrace.trainer.team.board import WISH, Wish
from tests.team.loop import note
from tests.team.mixes import Mix
from tests.team.rig import Rig

IN_DOUBT = """
import atexit, sys, numpy as np
from headrace.trainer.team import board, lockstep
own = board.Board.__new__(board.Board)
own._own = np.memmap(sys.argv[1], np.int64, "w+", shape=4)
own.wish = board.Wish.IN_DOUBT
atexit.register(lockstep._settle_doubt, own)
sys.exit(int(sys.argv[2]))
"""


@pytest.mark.parametrize(("status", "wish"), [(0, Wish.CLOSED), (1, Wish.FAILED)])
def test_a_close_with_an_error_at_hand_is_judged_by_the_exit_status(tmp_path, status, wish):
    assert subprocess.call([sys.executable, "-c", IN_DOUBT, tmp_path / "row", str(status)]) == status
    assert memoryview((tmp_path / "row").read_bytes()).cast("q")[WISH] == wish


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
        ("ddp2", close_as_a_batch_begins),
    ],
)
def test_both_loops_end_with_no_error(tmp_path, layout, main):
    rig = Rig(tmp_path, Mix())
    with rig.running():
        assert (team := rig.start(layout, main)).ends() == [0, 0], "\n".join(team.logs())
        assert sum("ended" in row for row in rig.notes()) == 2
