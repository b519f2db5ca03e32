"""What may write to the vector in which a mean collects."""

from random import Random
from types import SimpleNamespace

import numpy as np

from headrace.core.columns import checksum
from headrace.core.layout import Layout, Member, ModelSpec, Routes
from headrace.core.messages import Assignment, Plan, Slice
from headrace.core.monitoring.trace import Recorder
from headrace.core.stored.records import Decision
from headrace.protocol.round.allreduce import MAX_ATTEMPTS, Assigned
from headrace.protocol.round.transits import LinkLoad
from headrace.stager.training.reducer import Reducer
from tests.protocol.rig import filled

MEAN = np.ones(100, np.float32)
FIRST = Decision(0, restores=0)


class Peer:
    """The link from the stager that owns the only slice."""

    closed = False

    def close(self) -> None:
        self.closed = True

    def use_threads(self) -> None: ...

    def cancel(self, keep) -> None: ...


class Node:
    def __init__(self, threads: bool = False) -> None:
        layout = Layout(1, ((Member(1, "", "", ""), Member(2, "", "", "")),), ModelSpec(100, "float32", 0))
        self.jobs, self.delivered, self._routes = [], [], Routes(layout, [1])
        host = SimpleNamespace(random=Random(0), now=float, after=lambda *_: None)
        host.in_thread = lambda *job: self.jobs.append(job)
        memory = SimpleNamespace(
            slot=lambda n: np.zeros(n, np.uint8), scratch=lambda n: np.zeros(n, np.uint8)
        )
        view = SimpleNamespace(
            me=1, version=0, host=host, memory=memory, layout=layout, assignment=None, clock=lambda: 0.0
        )
        view.recorder, view.uses_threads, view.members, view.load = Recorder(), threads, {}, LinkLoad()
        self.reducer = Reducer(
            view, lambda _, mean, __: self.delivered.append(mean), lambda: None, lambda _: None, lambda: None
        )
        self.assignment(FIRST)

    def assignment(self, decision: Decision, plan: Plan | None = None) -> None:
        self.reducer.step(
            Assigned(filled(Assignment, decision=decision, plan=plan, patience_s=9), self._routes, 0)
        )

    def begin_frame(self, attempt: int) -> tuple[Peer, Slice, np.ndarray]:
        link, header = Peer(), Slice(checksum(MEAN), 2, 0, attempt, 0, 0, 100, 1)
        self.reducer.links._adopt(link, 2)
        return link, header, self.reducer.links.place(link, header, MEAN.nbytes)

    def receive(self, attempt: int) -> None:
        link, header, place = self.begin_frame(attempt)
        place[:] = MEAN.view(np.uint8)
        self.reducer.links.on_message(link, header, place)


def test_a_second_copy_of_a_slice_is_not_read_over_a_delivered_mean():
    node = Node()
    node.receive(attempt=1)  # before the plan, so it is copied into place
    node.assignment(Decision(1, 7, 1, node.reducer.machine._attempts[1].digest, 1))
    (mean,) = node.delivered
    assert not np.shares_memory(node.begin_frame(attempt=1)[2], mean)


def test_a_frame_that_stalls_in_place_is_cut_off_before_another_copy_is_stored():
    node = Node()
    node.assignment(FIRST, Plan(1, [0], [(2, 9)]))
    stalled, _, place = node.begin_frame(attempt=1)
    assert np.shares_memory(place, node.reducer.newest.vector)
    node.receive(attempt=1)
    assert stalled.closed and (node.reducer.newest.vector == MEAN).all()


def test_a_small_slice_is_stored_at_once_although_links_have_threads():
    node = Node(threads=True)
    node.receive(attempt=1)
    assert not node.jobs and node.reducer.newest.stored == [(0, 100)]


def test_a_copy_into_a_dropped_vector_does_not_count_for_the_one_that_replaces_it(monkeypatch):
    monkeypatch.setattr("headrace.stager.training.reducer.WORKERS_FROM_BYTES", MEAN.nbytes)
    node = Node(threads=True)
    for attempt in range(1, MAX_ATTEMPTS + 2):  # the last crowds out the first
        node.receive(attempt)
    node.assignment(FIRST, Plan(1, [0], [(2, 9)]))
    work, done = node.jobs[0]
    done(work())
    assert node.reducer.machine.holding() == (1, 0, 0)
