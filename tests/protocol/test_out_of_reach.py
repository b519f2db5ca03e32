"""What the leader does about stagers that it cannot reach, on one machine at a time (I17, I18)."""

from types import SimpleNamespace

from headrace.core.layout import Layout, Member, lend_relays
from headrace.core.settings.config import Config
from headrace.core.stored.records import Phase, TrainOn
from headrace.keeper.broadcast import Apportioning
from headrace.protocol.effects import Instant
from headrace.protocol.log.log_state import LogState
from headrace.protocol.recovery.absences import Awaited
from headrace.protocol.run.shutdown import TRAIN_ON_PATIENCE_S, ProgressChecked, Shutdown
from tests.protocol.rig import status

A, B, C = MEMBERS = tuple(Member(n, f"node-{n}", "", "") for n in (1, 2, 3))


def test_a_cut_off_row_joins_another_if_none_has_a_relay_to_spare():
    rows = ((A,), (B,), (C,))
    assert lend_relays(rows, silent={3}, relays={1, 2}, may_join=False) == rows
    assert lend_relays(rows, silent={3}, relays={1, 2}, may_join=True) == ((A, C), (B,))


def test_a_stager_that_is_left_out_of_rounds_is_told_to_hand_its_last_samples_over():
    taking_part, left_out = status(1), status(2, unseen=10)
    rounds = SimpleNamespace(
        layout=Layout(1, ((A, B),)),
        suspected=(2,),
        sidelined=set,
        statuses=lambda: [taking_part],
        last_statuses=lambda: [taking_part, left_out],
    )
    admission = SimpleNamespace(
        stocks=SimpleNamespace(waits_s={}, level_s=0.0),
        demand_weights=lambda _: {},
        burst_bytes=0,
        stocking=lambda _: (),
    )
    apportioning = Apportioning(SimpleNamespace(reading_gap_s=0.0), rounds)
    apportioning.update(admission, True, Phase.DRAINING, 0.0)
    assert apportioning.orders[0].handovers == {2: [1]}


def test_the_wait_for_a_node_is_no_stall_of_the_training_on_that_is_to_follow():
    log_state = LogState(phase=Phase.DRAINING, stop_train_on=TrainOn(versions=1))
    published = SimpleNamespace(pointer=SimpleNamespace(phase=Phase.DRAINING))
    absences = SimpleNamespace(has_given_up=False, awaited=[Awaited("node 2", 1, 60.0, is_node=True)])
    shutdown = Shutdown(
        SimpleNamespace(log_state=log_state, published=published, version=1),
        SimpleNamespace(awaited={}, heartbeat=1, answering=lambda _: []),
        SimpleNamespace(decided_at=0.0, statuses=list, takers=list, unconfirmed_s=lambda _: 0.0),
        absences,
        Config(),
        0.0,
    )

    def has_given_up_at(now):
        shutdown.step(ProgressChecked(0, [], saved=False, served_s=now), Instant(now, now, now))
        return shutdown.frozen

    assert not has_given_up_at(2 * TRAIN_ON_PATIENCE_S)
    absences.awaited = []
    assert has_given_up_at(3 * TRAIN_ON_PATIENCE_S + 1)
