"""The observed training loop, which writes down all that it does and sees.

Each process starts from its own random weights, so that falling back to fresh ones cannot pass for anything
else. One whose name starts with "slow" is always half as fast as the rest.
"""

import itertools
import os
import random
import time
from collections.abc import Callable, Iterator

import numpy as np
import torch

import headrace
from observer import boxes, meshes, records, samples, witness
from observer.model import Model, digest, optimizer_digest, weights_digest
from observer.orders import Orders
from observer.workload import Workload, records_directory

RETUNED_RATE = 1e-4
LOADING = ("plain", "prefetches 1", "prefetches 2", "fetches ahead")
Ids = tuple[list[records.Sample], list[records.Sample]]  # a batch's fresh samples, and its replayed ones


class Training:
    def __init__(self) -> None:
        torch.set_num_threads(1)
        torch.manual_seed(random.getrandbits(32))
        self.workload = Workload.from_environment()
        self.name = os.environ.get("HEADRACE_NAME", "trainer")
        self.habit, self.step_ahead = "", False
        self.orders = Orders(records_directory())
        self.build()
        retuned = self.orders.stands("retune")
        for group in self.optimizer.param_groups if retuned else ():
            group["lr"] = RETUNED_RATE
        if self.workload.habits:
            self.scheduler = headrace.ProgressLR(self.optimizer, lambda done: 1 - done / 2, steps=20_000)
        else:
            self.scheduler = torch.optim.lr_scheduler.StepLR(self.optimizer, step_size=50, gamma=0.99)
        self.loading = "plain"
        if self.workload.loaders:
            digits = "".join(filter(str.isdigit, self.name))
            self.loading = LOADING[(int(digits) + 1) % 4] if digits else random.choice(LOADING)
            self.habit = ", ".join(filter(None, (self.habit, self.loading)))
        self.slow = self.name.startswith("slow")
        self.cap = self.workload.batch + random.randint(-1, 1)
        self.gradient: tuple[str, list[bytes]] = ("", [])
        self.trainer = None
        self.fresh = 0  # samples in the gradient that is being offered
        self.moves = 0
        self.committed = -1
        self.lives: set[tuple[int, int, int]] = set()
        self.recorder = records.Recorder(records_directory(), "trainer", self.name)
        if retuned:
            self.recorder.write(records.Retuned(RETUNED_RATE))

    def build(self) -> None:
        self.model = Model(self.workload.witnesses)
        self.witnesses = [each.coordinates for each in self.model.witnesses()]
        self.optimizer = torch.optim.Adam(self.model.parameters(), lr=1e-3)
        self.optimizer.register_step_pre_hook(self.see_gradient)

    def backward(self, features: torch.Tensor, pattern: np.ndarray, compute_s: float) -> torch.Tensor:
        loss = self.model(features, torch.from_numpy(pattern))
        loss.backward()
        return loss

    def state(self) -> records.State:
        average = weights_digest(self.trainer.ema_state_dict()) if self.workload.habits else ""
        return records.State(
            weights_digest(self.model.state_dict()),
            optimizer_digest(self.optimizer, self.scheduler) + average,
        )

    def see_gradient(self, *_: object) -> None:
        whole = digest(parameter.grad for parameter in self.model.parameters())
        self.gradient = whole, witness.fold(self.model.witness_gradient())

    def applied_gradient(self) -> tuple[str, list[bytes]]:
        """Of the update that has just been applied: its digest, and its witnesses folded."""
        return self.gradient

    def on_version(self, version: int, how: str) -> None:
        gradient = self.applied_gradient() if how == "update" else ("", [])
        main = self.workload.habits and how == "update" and self.trainer.is_main
        rate = float(self.optimizer.param_groups[0]["lr"])
        self.recorder.write(records.Moved(version, how, self.state(), *gradient, main=main, rate=rate))
        self.gradient = ("", [])
        self.moves += 1
        self.orders.reached("applied" if how == "update" else "loaded")

    def evaluate(self, batch) -> torch.Tensor:
        ids = [sample for part in self.verify(batch) for sample in part]
        loss = self.model(_features(ids), torch.zeros(witness.PERIOD))
        self.recorder.write(records.Evaluated(self.trainer.version, float(loss), ids))
        return loss

    def options(self) -> dict:
        return {
            "step_ahead": self.step_ahead,
            "ema_decay": 0.99 if self.workload.habits else None,
            "on_version": self.on_version,
            "evaluate": self.evaluate if self.workload.held_out_share else None,
        }

    def run(self) -> None:
        trainer = self.trainer = headrace.Trainer(
            self.model, self.optimizer, self.scheduler, **self.options()
        )
        for number, (batch, ids) in enumerate(self.batches(trainer), start=1):
            options = {"batch": batch} if self.loading == "fetches ahead" else {}
            mark = random.uniform(1, 2) if self.workload.habits and random.random() < 0.6 else None
            if mark is not None:
                options["metrics"] = {"mark": mark}
            self.step(trainer.step, self.compute(trainer, number, batch, ids, mark), **options)
            self.see_commit(trainer)
        self.see_commit(trainer)
        self.recorder.write(records.Finished())

    def transform(self, batch) -> tuple[object, Ids]:
        time.sleep(random.uniform(0, self.workload.compute_s / 2))  # so that later ones are asked for
        return batch, self.verify(batch)

    def batches(self, trainer) -> Iterator[tuple[object, Ids | None]]:
        """Each batch, with its samples if a loader's thread has already verified them."""
        if self.loading.startswith("prefetches"):
            prefetch = int(self.loading[-1])
            return iter(headrace.Loader(self.cap, self.transform, prefetch=prefetch, trainer=trainer))
        batches = trainer.batches(self.cap)
        if self.loading == "fetches ahead":
            batches = (batch for batch, _ in itertools.pairwise(itertools.chain(batches, [None])))
        return ((batch, None) for batch in batches)

    def compute(
        self, trainer, number: int, batch, ids: Ids | None, mark: float | None = None
    ) -> torch.Tensor:
        """Makes the gradient, and puts on record that it is about to be offered."""
        start = time.monotonic()
        fresh, replayed = ids or self.verify(batch)
        if self.orders.take("tamper"):
            self.recorder.write(records.Tampered())
            self.witnesses[-2].data[0, 7] += 1e-3
        poisoned = self.orders.take("nan")
        state, base = self.state(), trainer.version
        pattern = witness.pattern((self.recorder.token, number))
        compute_s = self.workload.compute_s * len(batch) / self.cap * (2 if self.slow else 1)
        loss = self.backward(_features(fresh + replayed), pattern, compute_s)
        if poisoned:
            self.witnesses[-1].grad[-1, -1] = float("nan")
        if not self.orders.stands("offered"):  # else offer early, so that the decision is still to come
            time.sleep(max(0.0, start + compute_s - time.monotonic()))
        self.recorder.write(
            records.Offered(
                str(trainer.id), number, base, state, fresh, replayed, poisoned, self.slow, self.habit, mark
            )
        )
        self.fresh = len(fresh)
        return loss

    def step(self, step: Callable, *arguments, **options):
        trainer = self.trainer
        moves, delay_s = self.moves, random.uniform(0.1, 1.1) * self.workload.compute_s
        with self.orders.inside("offered", delay_s, lambda: self.moves == moves and not self.gradient[0]):
            outcome = step(*arguments, **options)
        self.recorder.write(
            records.Stepped(
                str(trainer.id), outcome.number, outcome.status, outcome.version, trainer.version, self.fresh
            )
        )
        return outcome

    def verify(self, batch) -> Ids:
        fresh: list[records.Sample] = []
        replayed: list[records.Sample] = []
        for kind, part in batch.kinds.items():
            if not len(part):
                continue
            ranks, incarnations = part.rank.tolist(), part.incarnation.tolist()
            ids = list(zip(ranks, incarnations, part.step.tolist(), part.index.tolist(), strict=True))
            for (rank, incarnation, step, index), is_fresh in zip(ids, part.fresh, strict=True):
                (fresh if is_fresh else replayed).append((rank, incarnation, step, kind, index))
            if kind in meshes.RULES:
                wrong, lives = meshes.wrong_fields(self.workload, kind, part), meshes.lives(kind, part)
            elif kind in boxes.RULES:
                wrong, lives = boxes.wrong_fields(self.workload, kind, part), part["life"].tolist()
            else:
                wrong, lives = samples.wrong_fields(kind, part), part["life"].tolist()
            if wrong:
                self.recorder.write(records.Damaged(f"{wrong} of {kind} among {ids}"))
            for life in set(zip(ranks, incarnations, lives, strict=True)) - self.lives:
                self.lives.add(life)
                self.recorder.write(records.SawLife(*life))
        if not 0 < len(batch) == len(fresh) + len(replayed) <= self.cap:
            self.recorder.write(records.Damaged(f"a batch of {len(batch)} held {fresh + replayed}"))
        return fresh, replayed

    def see_commit(self, trainer) -> None:
        if trainer.committed != self.committed:
            self.committed = trainer.committed
            self.recorder.write(records.SawCommit(self.committed))
            self.orders.reached("commit")


def _features(ids: list[records.Sample]) -> torch.Tensor:
    features = np.array([[step % 9, index % 7, rank % 5, 1] for rank, _, step, _, index in ids])
    return torch.from_numpy(features / 9).float()
