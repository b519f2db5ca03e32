"""A relay's summary of its row, against the one that the leader would make from every status."""

from random import Random
from types import SimpleNamespace

import pytest
from msgspec import msgpack

from headrace.core.layout import Layout, Member
from headrace.core.messages import GroupReport
from headrace.core.messages.assignment import RoundOrders
from headrace.core.messages.rows import PackedRow, ResultHeld, RowOffer
from headrace.protocol.round.rows import Rows
from headrace.stager.row_reports import RowPacker, has_slow_transit, holding_in, is_only_of_sums
from tests.protocol.rig import Leader, computing, sealed, status


class Relay:
    def __init__(self) -> None:
        self._packer, self._latest, self._offer = RowPacker(), {}, None

    def report(self, news, suspected=()) -> GroupReport:
        """As the leader has it."""
        self._latest |= {each.stager: each for each in news}
        assignment = SimpleNamespace(round=RoundOrders(list(suspected)))
        sent = self._packer.pack(news, [self._latest[n] for n in sorted(self._latest)], assignment)
        report = msgpack.decode(msgpack.encode(sent), type=GroupReport)
        self._offer = report.row.offer = report.row.offer or self._offer
        return report


@pytest.mark.parametrize("seed", range(20))
def test_the_offer_that_counts_is_always_of_the_latest_statuses_that_came_by_any_way(seed):
    random, members = Random(seed), [1, 2, 3]
    heard, come, left_out = {}, {}, set()
    rows = Rows(Layout(1, (tuple(Member(n, f"node-{n}", "", "") for n in members),)), heard.get)
    ways = [(Relay(), {}), (Relay(), {}), (None, {})]  # each with what it has yet to pass on

    def keep_latest(table, statuses):
        for each in statuses:
            table[each.stager] = max(table.get(each.stager, each), each, key=lambda s: s.number)

    for number in range(1, 400):
        new = random.choice([status, computing, sealed])(random.choice(members))
        new.number, new.version = number, (number + 3 * new.stager) // 40
        for _, waiting in ways:
            waiting[new.stager] = new
        relay, waiting = random.choices(ways, [6, 1, 1])[0]
        news = [waiting.pop(stager) for stager in list(waiting) if random.random() < 0.9]
        keep_latest(come, news)
        if relay:
            report = relay.report(news, left_out if random.random() < 0.8 else [random.choice(members)])
            rows.hear_packed(report.row)
            news = report.statuses
        news += rows.take_packed() if random.random() < 0.1 else []
        keep_latest(heard, news)
        rows.hear(news)
        if random.random() < 0.05:
            left_out = set(random.sample(members, random.randrange(2)))
        truth = RowOffer.of([come[n] for n in members if n in come and n not in left_out])
        assert msgpack.encode(rows.without(left_out)) == msgpack.encode([truth])
    keep_latest(heard, rows.take_packed())
    assert heard == come


def test_only_answers_witnesses_and_a_row_that_needs_help_are_sent_unpacked():
    relay, row = Relay(), range(1, 33)

    def unpacked(statuses):
        return [each.stager for each in relay.report(list(statuses)).statuses]

    assert unpacked(map(status, row)) == list(row)
    assert unpacked(map(computing, row)) == [1, 2]
    assert unpacked(map(sealed, row)) == []
    assert unpacked(sealed(n, attempt=5, update=9, replicas=int(n > 20)) for n in row) == []
    assert unpacked(status(n, lacks=int(n == 7)) for n in row) == list(row)
    assert unpacked(map(status, row)) == [7]
    assert unpacked(status(n, heartbeat=99) for n in row) == list(row)


def test_the_leader_is_told_at_once_where_the_main_trainer_is_and_that_it_has_gone():
    """Or it would replace one that misses a round for its logging, and go on naming one that has died."""
    relay = Relay()
    relay.report([status(n) for n in range(1, 9)])
    assert [len(relay.report([status(5, main=main)]).statuses) for main in (50, 50, 0, 0)] == [1, 0, 1, 0]


def test_a_status_waits_only_if_nothing_but_its_sums_is_new():
    befores = sealed(1), computing(1), sealed(1, heartbeat=-1), sealed(1, lacks=3), sealed(1, replicas=0)
    assert [is_only_of_sums(before, sealed(1, update=9)) for before in befores] == [True, *[False] * 4]


def test_only_a_new_transit_that_could_count_against_a_node_cannot_wait():
    before, *later = (status(1, transits=((2, 0.03), *more)) for more in ([], [], [(3, 0.001)], [(3, 0.02)]))
    for each in later:
        each.gradients.compute_s = 0.1
    assert [has_slow_transit(before, each) for each in later] == [False, False, True]


@pytest.mark.parametrize(("wanted", "expected"), [(1, [1, 4]), (2, [1, 2, 4])])
def test_word_goes_ahead_of_a_rows_first_results_and_of_the_first_beside_a_replica(wanted, expected):
    row, told = {n: sealed(n, attempt=4, update=8) for n in range(1, 7)}, []
    for n in [*row, *row]:
        before, row[n] = row[n], sealed(n, attempt=5, update=9, replicas=int(n > 3))
        told += filter(None, [holding_in(before, row[n], row.values(), wanted)])
    assert told == [ResultHeld(n, 5, 9) for n in expected]


def test_such_word_counts_as_a_copy_only_from_a_member_and_for_the_present_attempt():
    leader = Leader(3)
    assert leader.at(1.0, *map(sealed, (1, 2, 3)))[0] == "SUMMING"
    attempt = leader.rounds.plan_for(0).attempt
    phases = []
    for stager, of in (1, attempt), (2, attempt - 1), (77, attempt), (3, attempt):
        leader.rounds.step(ResultHeld(stager, of, 9), 1.0)
        phases.append(leader.at(1.0)[0])
    assert phases == ["SUMMING", "SUMMING", "SUMMING", "DECIDING"]


def test_packed_bytes_that_make_no_sense_are_no_statuses():
    assert PackedRow({1: 1}, b"\x91\x01", None).unpack() == []
