"""Which samples an order names, what the leader makes of rewinds, and what is left of an era."""

from random import Random

import numpy as np
import pytest

from headrace import HeadraceError
from headrace.core.columns import Columns, encode_schema, with_meaning
from headrace.core.samples import PutId, Span
from headrace.core.stored.eras import Use
from headrace.core.stored.event_buffer import EventBuffer
from headrace.core.stored.forget_notes import read_notes, write_note
from headrace.core.stored.forgetting import (
    Forgetting,
    Forgot,
    ForgottenSteps,
)
from headrace.core.stored.records import RankOpened
from headrace.protocol.log.forgetting import RewindBook
from headrace.protocol.log.past import Chronicle
from headrace.stager.samples.blocks import StoredBlock
from headrace.stager.samples.reservoir import Reservoir


def schema(after, targets):
    fields = [("u", (4,)), ("target/u", (targets, 4) if targets else (4,))][: 1 + bool(after)]
    return with_meaning(
        encode_schema((name, np.dtype("f4"), shape, False) for name, shape in fields), target_after=after
    )


def named(orders, rank, incarnation, after=0, targets=0):
    steps = ForgottenSteps(orders)
    return [
        step
        for step in range(40)
        if steps.has(PutId(rank, incarnation, step, "k", 1), None, schema(after, targets))
    ]


@pytest.mark.parametrize(("after", "targets"), [(0, 0), (1, 0), (5, 0), (5, 1), (3, 4), (7, 2)])
def test_a_window_goes_if_any_of_its_states_is_named(after, targets):
    order, states = Forgetting.of(20, 21, [(3, 10, 11)]), range(1 + (targets or bool(after)))
    due = [step for step in range(40) if any(20 <= step + after * later <= 21 for later in states)]
    assert named([order], 3, 11, after, targets) == due
    assert named([order], 3, 12, after, targets) == named([order], 2, 11, after, targets) == []


def test_rewinds_are_told_by_member_also_through_a_new_feeder():
    rewinds = RewindBook()

    def tell(feeder, *puts):
        feeder.ensemble = (2, 0)
        for rank, step, is_first in puts:
            if is_first:
                feeder.note_began(rank, step)
            feeder.note_put(rank, step, 1, 1, 0.0, 0.0)
        feeder.write(RankOpened(0, 1))
        rewinds.enter(feeder.batches_to_send(0.0)[-1])

    tell(feeder := EventBuffer(1), (2, 0, True), (2, 9, False), (3, 0, True), (3, 10, False), (0, 0, True))
    assert rewinds.latest == []
    tell(feeder, (2, 4, True), (3, 4, True), (2, 20, False))
    tell(EventBuffer(2), (2, 18, True), (3, 18, True), (0, 1, True))
    assert rewinds.latest == [(1, 4, 10), (1, 18, 20)]


def test_a_damaged_order_is_refused_only_if_its_spare_is_too(tmp_path):
    write_note(tmp_path, order := Forgetting.of(1, 2, [(0, 5, 5)]))
    assert read_notes(tmp_path) == [order]
    path, spare = sorted((tmp_path / "forget").iterdir())
    path.write_bytes(path.read_bytes()[:-1] + b"\x01")
    assert read_notes(tmp_path) == [order]
    spare.write_bytes(b"")
    with pytest.raises(HeadraceError, match="damaged"):
        read_notes(tmp_path)


def test_what_is_left_of_an_era_does_not_stand_for_its_forgotten_samples():
    """Of 1,000 samples at 10 steps, 100 were saved. Three stagers load those, and 9 steps are forgotten."""
    chronicle, steps = Chronicle(), ForgottenSteps([Forgetting.of(1, 9, [(0, 1, 1)])])
    chronicle.begin(used=1000, held_out=0, last_step=9)
    for _ in range(3):
        reservoir = Reservoir(Use.REPLAY, 1e9, Random(0))
        reservoir.follow(tuple(chronicle.eras), 3)
        reservoir.forget(steps)
        reservoir.is_loading = True
        for step in range(10):
            columns = Columns(schema(0, 0), 10, np.zeros(160, np.uint8))
            block = StoredBlock(Span(PutId(0, 1, step, "k", 10), 0, 10), columns, 0, 0, 0, step / 10, [])
            block.seen, block.is_carried, block.worth = [(0, 10)], True, 1.0
            reservoir.add(block)
        reservoir.is_loading = False
        for era, samples in reservoir.take_turned_away():
            chronicle._count_out(Forgot(era, Use.REPLAY, samples, 7, is_whole=True))
        assert (reservoir.samples, chronicle.eras[0].samples) == (10, (100, 0))


def test_a_later_load_which_skips_the_sound_samples_does_not_call_their_era_forgotten():
    """As that of a stager which was declared lost, and has kept its reservoir."""
    chronicle, reservoir = Chronicle(), Reservoir(Use.REPLAY, 1e9, Random(0))
    chronicle.begin(used=1000, held_out=0, last_step=9)
    reservoir.follow(tuple(chronicle.eras), 1)

    def load(steps):
        reservoir.is_loading = True
        for step in steps:
            columns = Columns(schema(0, 0), 10, np.zeros(160, np.uint8))
            block = StoredBlock(Span(PutId(0, 1, step, "k", 10), 0, 10), columns, 0, 0, 0, step / 10, [])
            block.seen, block.is_carried, block.worth = [(0, 10)], True, 1.0
            reservoir.add(block)
        reservoir.is_loading = False
        return reservoir.take_turned_away()

    assert load(range(10)) == []
    reservoir.forget(ForgottenSteps([Forgetting.of(5, 9, [(0, 1, 1)])]))
    assert reservoir.take_forgotten() == [(0, 500)] and load(range(5, 10)) == []


def test_a_share_of_saved_samples_is_taken_off_once_whatever_the_edition():
    chronicle = Chronicle()
    chronicle.begin(used=1000, held_out=0, last_step=9)

    def load(share, edition):
        (count, _) = chronicle.eras[0].samples
        chronicle._count_out(Forgot(0, Use.REPLAY, round(share * count), edition, True, count))
        return chronicle.eras[0].samples[0]

    assert [load(0.8, 1), load(0.8, 2)] == [200, 200]
    chronicle._count_out(Forgot(0, Use.REPLAY, 50, 3, False))  # a stager sweeps
    assert [load(0.84, 3), load(0.9, 4)] == [150, 100]


def test_a_restore_does_not_take_forgotten_samples_off_again():
    chronicle = Chronicle()
    chronicle.begin(used=1000, held_out=0, last_step=9)
    chronicle.begin_era(1)
    chronicle.count_version(5, 100)
    chronicle._count_out(Forgot(1, Use.REPLAY, 80, 1, False))
    chronicle.count_version(6, -100)
    assert [era.samples[0] for era in chronicle.eras] == [1000, 0]
