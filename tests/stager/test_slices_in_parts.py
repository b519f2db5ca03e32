"""Whole grids of reducers whose slices have parts, on links that deliver in any order and more than once."""

from collections import Counter
from functools import partial
from random import Random
from types import SimpleNamespace

import numpy as np
import pytest

from headrace.core import layout
from headrace.core.layout import Layout, Member, ModelSpec, Routes, arrange
from headrace.core.messages import Assignment, Plan
from headrace.core.native import int8, sums
from headrace.core.settings.config import Config
from headrace.core.stored.records import Decision
from headrace.core.stretches import Stretches
from headrace.protocol.effects import Stream
from headrace.protocol.round.allreduce import Assigned, LinkRestored
from headrace.protocol.round.attempt import AWAITS_ROOT, AWAITS_ROW_SUMS, PART_OF_MEAN, ROW_SUM
from headrace.stager.training.reducer import Reducer
from headrace.stager.view import View
from tests.protocol.rig import filled

STAGERS, VALUES = range(1, 16), 60 * int8.VALUES  # in five rows of three
MODELS = {
    "float32": ModelSpec(VALUES, "float32", 0),
    "float64": ModelSpec(VALUES, "float64", 0),
    "bfloat16": ModelSpec(VALUES // 2, "float32", 0, pairs=VALUES // 2),
    "int8": ModelSpec(60 * int8.ELEMENTS, "float32", 0, blocks=60),
}


def on_the_wire(values, model):
    vector = np.empty(model.elements, model.dtype)
    if model.blocks:
        int8.pack(values.astype(np.float32), 1, vector, 0)
    else:
        sums.scale(values.astype(model.dtype), 1, vector.view(np.uint16) if model.pairs else vector)
    return vector


def off_the_wire(vector, model):
    values = np.empty(VALUES, np.float32)
    if model.blocks:
        int8.widen(vector, values)
    elif model.pairs:
        sums.widen(vector.view(np.uint16), values)
    else:
        values[:] = vector
    return values


class SummingGrid:
    """Each owner has two slices, of two parts and of three."""

    def __init__(self, monkeypatch, model, suspected=(), relieved=(), idle=()):
        monkeypatch.setattr(layout, "MIN_SLICE_BYTES", model.nbytes // len(STAGERS))
        monkeypatch.setattr(layout, "LEAST_TURNS", 2)
        monkeypatch.setattr(layout, "LONGEST_TRIP", 1)
        groups = arrange((), [Member(n, "", "", "") for n in STAGERS], 3)
        self.layout, self.random, self.due = Layout(1, groups, model), Random(0), []
        self.routes, self.holds = Routes(self.layout, suspected, relieved), lambda *_: False
        assert [len(self.routes.parts(piece)) for piece in range(self.routes.slices)] == [2, 2, 2, 3, 3, 3]
        rows = {n: group for group, row in enumerate(self.routes.present) for n in row}
        self.reducers = {n: self._reducer(n) for n in rows}
        self.gradients = {n: np.random.default_rng(n).random(VALUES) for n in rows if n not in idle}
        (written := Stretches()).add(0, model.elements)
        for n, group in rows.items():
            partials = [(mate, mate) for mate in self.routes.present[group] if mate in self.gradients]
            plan = Plan(1, sorted({rows[n] for n in self.gradients}), partials)
            self._assign(n, group, None)
            self.due.append(partial(self._assign, n, group, plan))
            if n in self.gradients:
                stream = Stream(n, [on_the_wire(self.gradients[n], model)], 1, written)
                self.due.append(partial(self.reducers[n].step, stream))

    def _reducer(self, me):
        host = SimpleNamespace(random=Random(me), now=float, after=lambda _, action: self.due.append(action))
        zeros = partial(np.zeros, dtype=np.uint8)
        view = View(host, SimpleNamespace(slot=zeros, scratch=zeros), Config(), me, lambda: None)
        view.layout = self.layout
        reducer = Reducer(view, lambda *_: None, lambda: None, lambda _: None, lambda: None)
        reducer.links.send = lambda *sent: self.due.append(partial(self._carry, me, *sent))
        return reducer

    def _assign(self, n, group, plan):
        word = filled(Assignment, decision=Decision(0, restores=0), plan=plan, returning=(), patience_s=-1)
        self.reducers[n].step(Assigned(word, self.routes, group))

    def _carry(self, sender, receiver, header, payload):
        if not self.holds(sender, receiver, header):
            place = self.reducers[receiver]._place(SimpleNamespace(), header, payload.nbytes)
            place[:] = payload.view(np.uint8)
            self.reducers[receiver]._on_message(sender, header, place)

    def settle(self):
        while self.due:
            self.due.pop(self.random.randrange(len(self.due)))()

    def send_everything_again(self):
        for reducer in self.reducers.values():
            for peer in self.reducers:
                reducer.step(LinkRestored(peer))
        self.settle()

    def check_means(self, tolerance=1e-6):
        assert len({reducer.machine.holding()[1] for reducer in self.reducers.values()} - {0}) == 1
        assert len({reducer.newest.vector.tobytes() for reducer in self.reducers.values()}) == 1
        model, mean = self.layout.model, np.mean([*self.gradients.values()], axis=0)
        for reducer in self.reducers.values():
            assert reducer.newest.filled == model.elements
            assert np.abs(off_the_wire(reducer.newest.vector, model) - mean).max() < tolerance


@pytest.mark.parametrize("wire", MODELS)
@pytest.mark.parametrize(
    "trouble",
    [
        {},
        {"suspected": [1], "relieved": [5]},
        {"suspected": [1, 2]},
        {"suspected": [4, 5, 6]},
        {"idle": [1, 2, 3, 8]},
        {"idle": STAGERS[1:]},
    ],
    ids=["calm", "stand-ins", "a thin row", "a row gone", "a row with no gradient", "one gradient"],
)
def test_every_stager_gets_the_same_bits_of_the_mean(monkeypatch, wire, trouble):
    grid = SummingGrid(monkeypatch, MODELS[wire], **trouble)
    grid.settle()
    grid.check_means({"bfloat16": 0.01, "int8": 0.05}.get(wire, 1e-6))


def test_a_part_that_comes_again_is_no_progress(monkeypatch):
    grid = SummingGrid(monkeypatch, MODELS["float32"])
    grid.holds = lambda _, __, header: (header.stage, header.lo) == (ROW_SUM, 0)  # so its slice stays open
    grid.settle()
    received = [reducer.machine.received for reducer in grid.reducers.values()]
    grid.send_everything_again()
    assert [reducer.machine.received for reducer in grid.reducers.values()] == received


@pytest.mark.parametrize(("stage", "awaits"), [(ROW_SUM, AWAITS_ROW_SUMS), (PART_OF_MEAN, AWAITS_ROOT)])
def test_a_lost_part_is_owed_by_its_sender_and_sent_again(monkeypatch, stage, awaits):
    grid = SummingGrid(monkeypatch, MODELS["float32"])
    root, owner = grid.routes.parts(0)[1].root, grid.routes.owner(4, 0)
    debtor, waiter = (owner, root) if stage == ROW_SUM else (root, owner)
    grid.holds = lambda sender, receiver, header: (sender, receiver, header.stage) == (debtor, waiter, stage)
    grid.settle()
    assert grid.reducers[waiter].machine.waiting(0.0) == (awaits, [debtor])
    assert grid.reducers[waiter].machine.holding() == (1, 0, 0)
    grid.holds = lambda *_: False
    grid.send_everything_again()
    grid.check_means()


@pytest.mark.parametrize(("stagers", "most"), [(128, 150), (448, 230), (512, 230)])
def test_a_small_model_costs_a_stager_of_hundreds_few_messages_and_a_root_few_bytes(stagers, most):
    groups = arrange((), [Member(n + 1, "", "", "") for n in range(stagers)])
    routes = Routes(Layout(1, groups, ModelSpec(1 << 20, "float32", 0)), ())
    messages, at_roots = Counter(), Counter()
    for piece, group in np.ndindex(routes.slices, len(groups)):
        owner, parts = routes.owner(group, piece), routes.parts(piece)
        for peer in (*routes.present[group], *(part.root for part in parts)):
            messages.update((owner, peer) if peer != owner else ())
        for lo, hi, root in parts:
            at_roots[root] += hi - lo
    assert np.percentile([*messages.values()], 90) <= most
    assert max(at_roots.values()) <= routes.model.elements / 4
