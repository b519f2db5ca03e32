"""A teammate's script, of which one trainer is interrupted in a given way, at a given place."""

import os
import random
import signal
import sys
import threading
from typing import NamedTuple

import torch.distributed as dist

import headrace
from headrace.trainer.team import board
from tests.team.loop import note


class Case(NamedTuple):
    loop: str  # batches, loader or lightning
    way: str
    where: str
    number: int  # of the trainer that it strikes


class Interrupted:
    def __init__(self, case, script):
        self.case, self.script, self.steps, self.has_struck = case, script, 0, False
        self.get_trainer = lambda: script.trainer
        signal.signal(signal.SIGINT, signal.default_int_handler)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(7))
        signal.signal(signal.SIGUSR1, lambda *_: (self.close(), os._exit(7)))
        script.note_outcome = self.note_outcome
        getattr(script.model, "module", script.model).blocks[1].up.register_forward_hook(self.in_a_pass)

    def in_a_pass(self, layer, _inputs, output):
        self.strike("forward" if layer.training else "evaluate")
        if output.requires_grad:
            output.register_hook(lambda _: self.strike("backward"))

    def close(self, **options):
        (trainer := self.get_trainer()).close(**options)
        note(self.script.folder, closed=trainer.version, committed=trainer.committed)

    def on_version(self, version, _how):
        note(self.script.folder, held=version)
        self.steps += 1
        self.strike("on_version")

    def note_outcome(self, _):
        self.strike("between")

    def strike(self, where):
        case = self.case
        is_due = case.where in (where, "anywhere") and self.steps > 3 and dist.get_rank() == case.number
        if self.has_struck or not is_due:
            return
        self.has_struck = True
        if case.way == "raise":
            raise ZeroDivisionError
        if case.way == "close":
            self.close()
        elif case.way in ("except", "except ok"):
            try:
                raise ZeroDivisionError
            except ZeroDivisionError:
                self.close(ok=case.way == "except ok")
        elif case.way == "busy":  # for longer than a stand-in waits
            (closer := threading.Thread(target=self.close)).start()
            closer.join(1.4 * board.GRACE_LOOKS * board.LOOK_EVERY_S)
            assert closer.is_alive()
        elif case.way == "thread":
            threading.Thread(target=self.close).start()
        elif case.where == "anywhere":
            threading.Timer(random.uniform(0, 0.3), os.kill, (os.getpid(), signal.Signals[case.way])).start()
        else:
            signal.raise_signal(signal.Signals[case.way])


def train(case, script):
    interrupted = Interrupted(case, script)
    if case.loop == "lightning":
        from tests.team.fit import Module, pl

        options = {"averaged_buffers": {"*level": "mean"}, "on_version": interrupted.on_version}
        strategy = headrace.LightningTeamStrategy(script.mesh, **options)
        interrupted.get_trainer = lambda: strategy.trainer
        fitter = pl.Trainer(strategy=strategy, max_epochs=-1, logger=False, enable_checkpointing=False)
        fitter.fit(Module(script), headrace.Loader(2, lambda batch: batch))
    else:
        trainer = script.join(on_version=interrupted.on_version)
        loader = headrace.Loader(2, lambda batch: batch, trainer=trainer)
        for batch in loader if case.loop == "loader" else trainer.batches(2):
            script.note_batch(batch)
            script.step(batch)
    note(script.folder, ended=True)
