"""How a node's gradients are put together, as short stories (I3, I6)."""

from headrace.protocol.effects import Seal, Stream, Withdraw
from headrace.protocol.round.partial_sums import (
    Cutoff,
    DraftDropped,
    DraftOpened,
    DraftSubmitted,
    DraftWritten,
    PartialSums,
)

STATE, ELEMENTS = 7, 100


def node(*states: int) -> PartialSums:
    """Trainers 1, 2, ... have begun together. Each one's slot is named after it."""
    machine = PartialSums(0)
    for trainer, state in enumerate(states, 1):
        machine.step(DraftOpened(trainer, state, f"slot {trainer}", 0.5, 0, others_expected=False), 0.0)
    return machine


def write(machine: PartialSums, trainer: int, lo: int, now: float = 0.3) -> list:
    return machine.step(DraftWritten(trainer, 10 * trainer, [(lo, ELEMENTS)]), now)


def test_a_node_sends_one_vector_of_what_all_its_trainers_have_written():
    machine = node(STATE, STATE)
    assert write(machine, 1, 20) == []
    (stream,) = write(machine, 2, 60)
    assert (stream.slots, stream.samples) == (["slot 1", "slot 2"], 30)
    assert list(stream.written) == [(60, ELEMENTS)]


def test_replicas_that_differ_are_never_added_together():
    assert [a.trainers for a in node(STATE, 666, STATE).announcements(0.0, ELEMENTS)] == [2, 1]


def test_an_id_survives_the_loss_of_a_member_only_while_nothing_has_left():
    machine = node(STATE, STATE, STATE)
    (first,) = machine.announcements(0.0, ELEMENTS)
    assert machine.step(DraftDropped(3), 0.1) == []
    write(machine, 1, 50)
    assert write(machine, 2, 50)[0].partial == first.id
    assert Withdraw(first.id) in machine.step(DraftDropped(2), 0.3)
    (stream,) = write(machine, 1, 0, now=0.4)
    assert stream.partial != first.id and (stream.slots, stream.samples) == (["slot 1"], 10)


def test_a_cutoff_seals_those_that_have_submitted_under_a_new_id():
    machine = node(STATE, STATE)
    write(machine, 1, 0)
    (old,) = write(machine, 2, 50)
    assert machine.step(DraftSubmitted(1), 0.5) == []
    withdraw, stream, seal = machine.step(Cutoff(), 0.7)
    assert withdraw == Withdraw(old.partial)
    assert isinstance(stream, Stream) and stream.written.elements == ELEMENTS
    assert seal == Seal(stream.partial, STATE, [1]) and stream.partial != old.partial


def test_a_draft_is_whole_only_with_every_element_and_its_own_batchs_weight():
    machine = node(STATE)
    write(machine, 1, 1)
    assert not machine.is_whole(1, 10, ELEMENTS)
    write(machine, 1, 0)
    assert machine.is_whole(1, 10, ELEMENTS) and not machine.is_whole(1, 11, ELEMENTS)
