"""An offer is taken whole only if it can all count, and a version names only its plan (I3, I4, I5, I8)."""

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from headrace.core.layout import Layout, Member
from headrace.core.messages import Assignment
from headrace.core.messages.assignment import Plan
from headrace.core.messages.rosters import Roster
from headrace.core.messages.rows import PackedRow, RowOffer
from headrace.core.monitoring.measures import Measures
from headrace.core.settings.config import TrainingSettings
from headrace.core.stored.records import (
    CommitPointer,
    Contribution,
    DecidedVersion,
    Decision,
    Joined,
    PartialSum,
    Version,
    unpack_roster,
)
from headrace.protocol.log.commit_log import CommitLog
from headrace.protocol.log.commit_log_events import Decide
from headrace.protocol.log.log_state import LogState
from headrace.protocol.log.swap import POINTER_KEY
from headrace.protocol.round.round import GradientVoided
from headrace.protocol.round.rows import Rows
from headrace.stager.row_reports import is_sealed
from tests.protocol.machines import OneRound
from tests.protocol.rig import STATE, computing, filled, sealed


def partial(number, loss=0.0, measures=None):
    return PartialSum(number, number, STATE, [Contribution(10 * number, 1, 4, loss)], 3, 30, b"r", measures)


def named(leader):
    (version,) = leader.proposed
    return [each.id for roster in version.rosters for each in unpack_roster(roster.packed)]


@pytest.mark.parametrize("flaw", ["other weights", "a dead stager", "a void gradient"])
def test_one_partial_sum_that_cannot_count_costs_its_row_no_other(flaw):
    leader, statuses = OneRound(4), [*map(sealed, (1, 2, 3, 4))]
    if flaw == "other weights":
        statuses[2].gradients.partials[0].state += 1
    elif flaw == "a dead stager":
        leader.members.remove(3)
    else:
        leader.machine.step(GradientVoided(3, 1), 0.0)
    assert leader.at(0.0, *statuses) == ("SUMMING", [1, 2, 4])
    assert leader.at(0.1, leader.holding(1), leader.holding(2))[0] == "DECIDING"
    assert named(leader) == [1, 2, 4] and leader.proposed[0].decision.samples == 3


def test_a_mate_that_is_sealed_after_the_close_is_in_the_offer_and_not_in_the_version():
    leader = OneRound(4)
    assert leader.at(0.0, *map(sealed, (1, 2, 3))) == ("SUMMING", [1, 2, 3])
    assert leader.at(0.1, sealed(4), leader.holding(1), leader.holding(2))[0] == "DECIDING"
    assert named(leader) == [1, 2, 3] and leader.proposed[0].decision.samples == 3
    assert [leader.machine.is_in_plan(trainer) for trainer in (3, 4)] == [True, False]


def test_part_of_a_roster_is_the_roster_of_that_part():
    partials = [partial(n, n / 2, Measures((("error", float(n), 4),))) for n in (1, 2, 3)]
    part = msgpack.decode(msgpack.encode(Roster.of(partials)), type=Roster).only({1, 3})
    assert part == Roster.of(partials[::2])
    assert (part.trainers, part.samples, part.loss_sum) == ([10, 30], 8, 8.0)
    assert part.pooled.metrics == (("error", 2.0, 8),)


@pytest.mark.parametrize("packed", [b"\x91\x01", b"", Roster.of([partial(9)]).packed])
def test_a_roster_that_makes_no_sense_is_made_again_from_the_statuses(packed):
    statuses, members = [replace(sealed(1), number=1)], (Member(1, "node-1", "", ""),)
    offer, rows = RowOffer.of(statuses), Rows(Layout(1, (members,)), {}.get)
    damaged = replace(offer, sealed=replace(offer.sealed, packed=packed))
    report = msgpack.encode(PackedRow({1: 1}, msgpack.encode(statuses), damaged))
    rows.hear_packed(msgpack.decode(report, type=PackedRow))
    assert msgpack.encode(rows.without(set())) == msgpack.encode([offer])


def test_a_new_leader_gives_its_verdicts_from_the_rosters_in_etcd():
    books = LogState()
    for stager in 1, 2, 3:
        books.enter(Joined(stager, "stager", f"node-{stager}"))
    keys = books.pack() | {POINTER_KEY: msgpack.encode(CommitPointer())}
    rosters = [Roster.of([partial(1), partial(2)]), Roster.of([partial(3)])]
    (swap,) = CommitLog((1, keys), TrainingSettings(), 0.0).step(Decide(Decision(1), rosters, 0), 0.0, 5.0)
    successor = CommitLog((2, keys | swap.puts), TrainingSettings(), 0.0)
    assert successor.take_news() == [Version(Decision(1), [*map(partial, (1, 2, 3))], 5.0)]
    assert [successor.log_state.verdict(trainer, 1, 0) for trainer in (10, 30, 40)] == [1, 1, 0]


def test_a_version_that_an_earlier_release_left_in_etcd_has_its_partial_sums_itself():
    version = Version(Decision(1), [partial(1)], 5.0)
    assert (
        msgpack.decode(msgpack.encode({"version": version, "format": 7}), type=DecidedVersion).opened()
        == version
    )


def test_an_offer_is_sealed_without_a_mate_that_the_plan_has_struck():
    latest = {1: sealed(1), 2: sealed(2), 3: computing(3), 4: sealed(4, version=-1)}

    def under_a_plan_of(*stagers):
        plan = Plan(1, [0], [(stager, stager) for stager in stagers])
        return is_sealed(filled(Assignment, decision=Decision(0), plan=plan), latest)

    plans = (), (1, 2), (1, 2, 3), (1, 4), (1, 5)
    assert [under_a_plan_of(*plan) for plan in plans] == [True, True, False, False, False]
