"""One life of a rank: puts tagged samples, and records each call, its receipt and how long it took.

SIGTERM makes it finish, SIGUSR1 makes it go back to an earlier step, and SIGUSR2 makes it put a wrong
argument. SIGHUP makes it race through short episodes, each from step 0, and then finish. The order "giant"
makes one step larger than every buffer, and "race" takes so many steps with no pause. "blown" and "deadly"
add a put of that kind to so many steps.
"""

import contextlib
import json
import os
import random
import signal
import sys
import time
from collections import Counter
from collections.abc import Callable
from functools import partial
from itertools import product
from pathlib import Path
from types import FrameType
from typing import Any

import numpy as np

import headrace
from check.clients import data, native
from check.clients import fields as spanning
from check.clients.orders import Orders
from check.records import Event, Recorder, now, until

EPISODES = 700  # enough to fill the ring's table of records
WATCHED_RECEIPTS = 150


def ctrl_c(_: int, frame: FrameType | None) -> None:
    """Raises only while Headrace's own code runs, so that our records stay whole."""
    while frame and "headrace" not in frame.f_globals["__name__"]:
        frame = frame.f_back
    if frame:
        raise KeyboardInterrupt


class Rank:
    def __init__(self, job: dict[str, Any]) -> None:
        self.job, self.mix = job, job["mix"]
        self.record = Recorder(Path(job["root"], "records", job["life"]))
        self.orders = Orders(Path(job["root"], "orders"), job["life"], self.record)
        self.signals: list[int] = []
        self.schedstat = os.open("/proc/thread-self/schedstat", os.O_RDONLY)
        self.spent: list[tuple[float, float, float]] = []  # each call's start, end, and wait for a core
        self.counts: Counter[str] = Counter()  # of this step's samples so far
        self.unstaged: list[tuple[Any, list[object]]] = []  # receipts, each with its put's name
        # The last step with a receipt. An interrupted put may not have been offered, so only a step before
        # this one is sure to be an earlier step to the Producer.
        self.reached = -1
        self.odd_steps: Counter[str] = Counter()  # that are still to have a put of that kind
        self.ghosts_at: tuple[int, int] | None = None  # the origin that was last declared
        self.rich = data.RICH if self.mix["rich"] else {}
        if self.rich and self.mix["by_id"]:
            self.rich = self.rich | {"field": data.WITH_PARTICLES | {"match": "id"}}
        self.attempt = 0  # how often it has gone back
        self.furthest = job["step"]  # of the steps that it has begun
        self.board = spanning.Board(Path(job["root"])) if self.mix["fields"] else None
        self.begin_at(job["step"])

    def begin_at(self, step: int) -> None:
        """The salt is our own name for an incarnation. Every byte that is put depends on it."""
        self.salt, self.step, self.made = int.from_bytes(os.urandom(6), "big"), step, 0

    def go_back(self, step: int) -> None:
        self.begin_at(step)
        self.attempt += 1

    @property
    def place(self) -> spanning.Place:
        member, start = self.job["number"] // spanning.ranks_of(self.mix), int(os.environ["HEADRACE_START"])
        return spanning.Place(spanning.history(member, start, self.attempt), self.step)

    def timed(self, call: Callable[..., Any], *args: object, **kwargs: object) -> Any:
        def waited_s() -> float:
            return int(os.pread(self.schedstat, 99, 0).split()[1]) / 1e9

        before_s, began = waited_s(), now()
        try:
            return call(*args, **kwargs)
        finally:
            self.spent.append((began, now(), waited_s() - before_s))

    def open(self) -> None:
        number, library = self.job["number"], self.job["library"]
        self.record("start", rank=number, native=bool(library))
        producer: Any = partial(native.Producer, native.load(library)) if library else headrace.Producer
        who = {"rank": number % 2, "member": number // 2} if self.mix["members"] else {"rank": number}
        self.out = self.timed(producer, **who)
        window = {"target_after": data.AFTER, "targets": self.mix["targets"]}
        for kind in ("mesh", "parts"):
            self.timed(self.out.declare, kind, **data.RULES[kind], **window, **self.rich.get(kind, {}))
        for kind in self.mix["fields"]:
            rules = spanning.RULES[kind] | (window if kind in data.PAIRED else {})
            self.timed(self.out.declare, kind, domain=spanning.DOMAIN, **rules, **self.rich.get(kind, {}))
        if (board := self.board) and self.mix["calm"]:  # as in MPI_Init
            board.show(self.job["slot"], self.place)
            until(lambda: len(board.steps_beside(self.place)) >= spanning.ranks_of(self.mix), 60)

    def put(
        self,
        kind: str,
        n: int,
        box: data.Box | None = None,
        slab: spanning.Slab | None = None,
        **fields: object,
    ) -> None:
        asked = {"step": self.step, "kind": kind, "first": self.counts[kind], "n": n, "salt": self.salt}
        self.counts[kind] += n
        if slab:
            asked |= {"history": self.place.history, "slab": slab, "nudge": fields["nudge"]}
            fields["origin"] = slab.first, 0
        salt = asked.get("history", self.salt)
        if "weight" in fields:
            asked["weight"] = float(np.sum(np.asarray(fields["weight"]))) / max(1, n)
        if "particles" in self.rich.get(kind, ()):
            rows = np.arange(*slab) if slab else box[0] + np.arange(box[1]) if box else np.arange(0)
            fields |= data.uncut(
                self.place.history if slab else self.salt,
                self.step,
                rows,
                np.arange(box[2] if box else spanning.DOMAIN[1]),
                "match" in self.rich[kind],
            )
            if not self.timed(self.out.wants, self.step, kind):  # a trainer would see that these are stale
                fields |= {name: np.zeros_like(u) for name, u in fields.items() if isinstance(u, np.ndarray)}
        self.record("putting", **asked)
        if box:
            fields |= {"origin": (box[0], 0), "box": box[0]}
        try:
            # Only a put that has surely counted tells the ranks' attempts apart.
            may_interrupt = self.mix["interrupts"] and self.made and not (self.job["library"] or slab)
            if may_interrupt and random.random() < 0.02:
                signal.setitimer(signal.ITIMER_REAL, random.uniform(1e-5, 4e-4))
            with self.orders.inside("put", random.uniform(5e-5, 8e-4)):
                receipt = self.timed(
                    self.out.put, self.step, kind=kind, salt=salt, at=self.step / 2, **fields
                )
        except KeyboardInterrupt:
            self.record("interrupted", inc=self.out.incarnation, **asked)
            raise
        finally:
            signal.setitimer(signal.ITIMER_REAL, 0)
        self.reached = self.step
        for value in fields.values():  # the arrays are ours again: spoiling them exposes a late copy
            if isinstance(value, np.ndarray):
                value[...] = 0
        self.note_receipt(receipt, asked, box)

    def note_receipt(self, receipt: Any, asked: Event, box: data.Box | None) -> None:
        self.record(
            "put",
            **asked,
            rank=receipt.rank,
            inc=receipt.incarnation,
            box=box,
            says=[receipt.step, receipt.first, receipt.offered, receipt.kept, +Counter(receipt.dropped)],
            kept=receipt.indices().tolist(),
            dropped={reason: receipt.indices(reason).tolist() for reason in +Counter(receipt.dropped)},
        )
        name = [receipt.incarnation, self.step, asked["kind"], asked["first"]]
        if receipt.offered:  # an empty put has the name of the next
            self.unstaged = [*self.unstaged[-WATCHED_RECEIPTS:], (receipt, name)]

    def put_step(self, giant: bool = False) -> None:
        mix, salt, step = self.mix, self.salt, self.step
        self.counts.clear()
        if self.board:
            self.board.show(self.job["slot"], self.place)
            self.put_fields()
        for part in range(1 + (mix["boxes"] and step % 3 == 0)):
            n = int(data.noise(salt, step, part)[0]) % 13 * (3 if self.job["slot"] == 0 else 1)
            self.put_rows(n + mix["burst"] * (not part))
        for box in data.boxes(step, mix["boxes"]):
            u = data.cells(salt, step, box[0], np.arange(box[1]), np.arange(box[2]))
            u = np.asfortranarray(u) if step % 2 else u
            self.put("mesh", len(data.corners(*box[1:])), box, u=u, many=int(mix["boxes"]))
        ids, v = data.particles(salt, step)
        self.put("parts", -(-len(ids) // data.BUNCH), id=ids, v=v)
        if mix["ghosts"]:
            origin, height, width = data.ghosted(step)
            if origin != self.ghosts_at:
                self.timed(
                    self.out.declare,
                    "ghosted",
                    origin=origin,
                    **data.RULES["ghosted"],
                    **self.rich.get("ghosted", {}),
                )
                self.ghosts_at = origin
            u = np.moveaxis(data.cells(salt, step, 500, np.arange(height), np.arange(width + 2)), 0, -1)
            heavy = {"weight": data.weights(step, height, width)} if self.rich else {}
            self.put("ghosted", len(data.corners(height, width)), None, None, u=u, **heavy)
        for kind in +self.odd_steps:
            self.odd_steps[kind] -= 1
            n = data.ODD_SAMPLES[kind]
            self.put(kind, n, x=data.odd_values(kind, salt, step, np.arange(n)))
        if giant:
            self.put("giant", data.GIANT_SAMPLES, pad=data.giant(salt, step))

    def put_fields(self) -> None:
        (history, step), ranks = self.place, spanning.ranks_of(self.mix)
        rank = self.job["number"] % ranks
        nudge = int(rank == 1 and step % spanning.NUDGE_EVERY == 9 and not self.mix["calm"])
        for kind, slab in product(self.mix["fields"], spanning.slabs(step, rank, ranks)):
            u = data.field(kind, history, step, np.arange(*slab), np.arange(spanning.DOMAIN[1]))
            u = np.asfortranarray(u) if (step + rank) % 2 else u
            self.put(kind, len(spanning.owned(kind, step, slab)), slab=slab, u=u, ranks=ranks, nudge=nudge)

    def put_rows(self, n: int) -> None:
        index = self.counts["rows"] + np.arange(n)
        x, tails = data.rows(self.salt, self.step, index)
        self.put(
            "rows",
            n,
            None,
            None,
            x=(x, np.asfortranarray(x), np.repeat(x, 2, 2)[:, :, ::2])[self.step % 3],
            tail=headrace.Ragged(
                np.concatenate([np.zeros(0, np.int16), *tails]), np.cumsum([0, *map(len, tails)])
            ),
            mark=np.tile(data.MARK, (n, 1)),
            pad=data.padding(self.salt, self.step, index, self.mix["pad_kb"]),
            **({"own": np.zeros((n, 1 + self.job["slot"]))} if self.mix["shapes"] else {}),
        )

    def put_wrongly(self) -> None:
        fields = {"x": np.zeros((3, 3, 5), np.float32), "mark": np.zeros((2, 16), np.uint8)}
        tail = headrace.Ragged(np.zeros(0, np.int16), np.zeros(1, np.int64))
        pad = data.padding(self.salt, self.step, [0], self.mix["pad_kb"])
        try:
            self.out.put(self.step, kind="rows", salt=self.salt, at=0.0, tail=tail, pad=pad, **fields)
            self.record("wrong", promise="B3", what="a put with fields of different lengths did not raise")
        except (ValueError, TypeError):
            self.record("kept", promise="B3")

    def compute(self) -> None:
        """Stands for the time between two steps, and meanwhile watches the receipts."""
        step_s = self.mix["step_s"]
        if self.board and max(self.board.steps_beside(self.place), default=0) > self.step:
            step_s /= 2  # to catch up
        end = (now() // step_s + 1) * step_s if self.mix["burst"] else now() + step_s
        while (left_s := end - now()) > 0 and signal.SIGTERM not in self.signals:
            time.sleep(min(left_s, 0.002 if self.orders.is_awaited("staged") else 0.1))
            self.note_staged()

    def note_staged(self) -> None:
        if done := [name for receipt, name in self.unstaged if receipt.staged]:
            self.unstaged = [entry for entry in self.unstaged if entry[1] not in done]
            self.record("staged", puts=done)
            self.orders.reached("staged")

    def die_if_due(self) -> None:
        if self.made == self.job["die_after"]:
            self.record("dying")
            os.kill(os.getpid(), signal.SIGKILL)

    def is_told_to_end(self) -> bool:
        is_told = signal.SIGTERM in self.signals
        return is_told and not (self.board and self.step < self.board.last_step(self.place))

    def run(self) -> None:
        episodes = racing = 0
        steps = self.job["steps"]
        while True:
            order = self.orders.take()
            if order.get("what") in data.ODD_SAMPLES:
                self.odd_steps[order["what"]] = order["steps"]
            with contextlib.suppress(KeyboardInterrupt):
                self.put_step(giant=order.get("what") == "giant")
            self.made += 1
            self.die_if_due()
            if finished := self.is_told_to_end() or self.made == steps or episodes == EPISODES:
                self.timed(self.out.close)
            self.record("step", step=self.step, spent=self.spent)
            if finished:
                return self.record("closed")
            self.spent.clear()
            if signal.SIGUSR2 in self.signals:
                self.signals.remove(signal.SIGUSR2)
                self.put_wrongly()
            self.step += 1
            if signal.SIGHUP in self.signals:
                if self.step > 1 and self.reached > 0:
                    self.go_back(0)
                    episodes += 1
                continue
            if (racing := order.get("steps", racing) - 1) < 0:
                self.compute()
            back = max(0, self.step - 2 - self.salt % 9)
            if signal.SIGUSR1 in self.signals and self.step > 2 and back < self.reached:
                self.signals.remove(signal.SIGUSR1)
                self.go_back(back)
            elif self.board and self.step > self.furthest:
                self.furthest = self.step
                if self.step % spanning.REWIND_EVERY == 0 and not self.mix["calm"]:
                    self.go_back(self.step - spanning.REWIND_BY)


def main() -> None:
    rank = Rank(json.loads(sys.argv[1]))
    for number in (signal.SIGTERM, signal.SIGUSR1, signal.SIGUSR2, signal.SIGHUP):
        signal.signal(number, lambda number, _: rank.signals.append(number))
    signal.signal(signal.SIGALRM, ctrl_c)
    try:
        rank.open()
        rank.run()
    except Exception as error:
        rank.record("wrong", promise="B2", what=f"raised {error!r}")
        raise


if __name__ == "__main__":
    main()
