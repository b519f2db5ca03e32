"""One attempt at a checkpoint, as short stories (C2, C3)."""

import pytest
from msgspec.structs import replace

from headrace.core.messages import Snapshot
from headrace.core.stored.records import FileRef
from headrace.core.transfer.chunks import Share
from headrace.protocol.recovery.checkpoint import (
    Checkpoint,
    Collected,
    Described,
    DonorLost,
    DonorsSurveyed,
    Enter,
    GiveUp,
    StartCollecting,
    StopCollecting,
)

FILE = FileRef("checkpoint", 7, 123, 1000)
FIRST, SECOND = (Snapshot(FILE, 7, 55, Share(part, 2)) for part in range(2))
CALM = DonorsSurveyed(silent=set(), keepers=[0, 1, 2])


def asked():
    machine = Checkpoint(donors=[10, 20], copies=2, answer_by=2.0, now=0.0)
    assert machine.step(CALM, 0.0) == []
    assert machine.step(Described(10, FIRST), 0.1) == []
    return machine


def storing():
    machine = asked()
    assert machine.step(Described(20, SECOND), 0.1) == [StartCollecting(keeper, None) for keeper in range(3)]
    return machine


def test_a_file_is_entered_once_two_different_keepers_have_synced_it():
    machine = storing()
    assert machine.step(Collected(0, synced=False), 0.2) == []  # the leader's own need not be one
    assert machine.step(Collected(1, synced=True), 0.2) == []
    assert machine.step(Collected(1, synced=True), 0.2) == []
    assert machine.step(Collected(2, synced=True), 0.3) == [Enter(FIRST)]
    assert machine.step(CALM, 0.4) == []


@pytest.mark.parametrize(
    "other",
    [
        replace(SECOND, version=8, file=replace(FILE, number=8)),
        replace(SECOND, state=56),
        replace(SECOND, file=replace(FILE, digest=124)),
        FIRST,
    ],
)
def test_shares_that_do_not_make_up_one_file_are_never_collected(other):
    assert asked().step(Described(20, other), 0.1) == [GiveUp([])]


def test_a_donor_that_pauses_or_dies_ends_the_attempt_and_is_named():
    assert asked().step(DonorsSurveyed({20}, [0, 1, 2]), 0.6) == [GiveUp([20])]
    assert asked().step(CALM, 2.1) == [GiveUp([20], overdue=True)]
    assert storing().step(DonorLost(10), 0.2) == [GiveUp([10])]
    machine = storing()
    assert (
        machine.step(DonorsSurveyed({10}, [0, 1, 2]), 2.0) == []
    )  # a short pause costs less than starting again
    assert machine.step(DonorsSurveyed({10}, [0, 1, 2]), 3.1) == [GiveUp([10])]


def test_once_a_keeper_has_the_file_the_donors_are_not_needed():
    machine = storing()
    machine.step(Collected(0, synced=True), 0.2)
    assert machine.step(DonorLost(10), 0.2) == machine.step(Collected(1, synced=False), 0.2) == []
    assert machine.step(DonorsSurveyed({10}, [0, 1]), 0.4) == [
        StopCollecting(2),
        StartCollecting(1, holder=0),
    ]
    assert machine.step(Collected(1, synced=True), 0.5) == [Enter(FIRST)]


def test_a_lone_holder_is_asked_again_rather_than_given_a_new_file_each_time():
    machine = storing()
    for keeper in range(3):
        machine.step(Collected(keeper, synced=keeper == 0), 0.2)
    assert machine.step(CALM, 5.0) == [StartCollecting(keeper, None) for keeper in range(3)]
    assert machine.step(Collected(1, synced=True), 5.1) == []  # its first answer no longer counts


def test_a_slow_transfer_is_left_only_if_there_are_other_donors_to_try():
    assert storing().step(CALM, 100.0) == []
    assert storing().step(DonorsSurveyed(set(), [0, 1, 2], could_switch=True), 3.5) == [
        GiveUp([10, 20], slow=True)
    ]
