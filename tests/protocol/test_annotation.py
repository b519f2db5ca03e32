"""What the leader adds to a decision: pooled measures, the main trainer, and the simulation's progress."""

import msgspec
import pytest

from headrace.core.layout import ModelSpec
from headrace.core.messages.rosters import Roster
from headrace.core.monitoring.measures import (
    LARGEST_METRIC,
    MOST_METRICS,
    MOST_POOLED_METRICS,
    Measures,
    keep_latest,
    pool,
)
from headrace.core.stored.records import Contribution, Decision, EventBatch, Joined, PartialSum, unpack_roster
from headrace.protocol.log.log_state import LogState
from headrace.protocol.round.annotation import annotate
from tests.protocol.rig import status

MODEL = ModelSpec(1, "float32", 7, hyperparameters="{}")


def partial(trainer, measures=None):
    return PartialSum(trainer, trainer, 1, [Contribution(trainer, 1, 4, 0.0)], 0, 0, b"", measures)


def test_a_metric_is_the_mean_over_those_who_gave_it_and_is_recorded_once():
    first = Measures((("error", 1.0, 1), ("rare", 7.0, 1)), ((0, -2.0), (3, 5.0)))
    second = Measures((("error", 5.0, 3),), ((0, -1.0),))
    partials = [partial(1, first), partial(2, second), partial(3)]
    log_state = LogState(furthest_step=40, counts={"offered": 900})
    rosters = [Roster.of(partials[:1]), Roster.of(partials[1:])]
    decision = annotate(Decision(5), rosters, Decision(4), MODEL, log_state, [])
    assert decision.metrics == (("error", 4.0), ("rare", 7.0))
    assert decision.maxima == ((0, -1.0), (3, 5.0))
    assert (decision.step, decision.offered) == (40, 900)
    assert [each for roster in rosters for each in unpack_roster(roster.packed)] == [
        partial(1),
        partial(2),
        partial(3),
    ]


@pytest.mark.parametrize("trainers", [2, 17, 100])
def test_a_version_has_the_names_of_many_trainers_and_always_one_that_all_give(trainers):
    own = [tuple((f"error {n}.{k}", 1.0, 4) for k in range(15)) for n in range(trainers)]
    pooled = pool(Measures((("watched", n, 4), *names)) for n, names in enumerate(own)).metrics
    assert len(pooled) == min(15 * trainers + 1, MOST_POOLED_METRICS)
    keep_latest(latest := {}, ((name, mean) for name, mean, _ in pooled))
    assert latest["watched"] == (trainers - 1) / 2


def test_a_name_that_one_node_had_no_room_for_has_no_mean_and_one_that_all_give_has():
    names = [(("all", 1.0, 8), *((f"{n}.{k}", 1.0, 8) for k in range(14))) for n in range(20)]
    names[0] += (("shared", 100.0, 4),)
    other = Measures((("shared", 0.0, 16), ("all", 3.0, 160)))
    means = {name: mean for name, mean, _ in pool([pool([pool(map(Measures, names))]), other]).metrics}
    assert "shared" not in means and means["all"] == 2


def test_pooled_measures_stay_within_the_bounds_of_a_message():
    parts = [Measures(((f"{n:02}", LARGEST_METRIC, 1 << 48),)) for n in range(400)]
    pooled = pool(parts * 3)
    assert (
        len(msgspec.msgpack.decode(msgspec.msgpack.encode(pooled), type=Measures).metrics)
        == MOST_POOLED_METRICS
    )
    latest = {}
    for n in range(40):
        keep_latest(latest, [("steady", n), (f"passing {n}", n)])
    assert len(latest) == MOST_METRICS and latest["steady"] == latest["passing 39"] == 39


@pytest.mark.parametrize(
    ("was", "attached", "main"),
    [(0, 0, 2), (3, 0, 3), (9, 9, 9), (9, 0, 2), (9, 8, 2)],
    ids=["first", "contributes", "missed the round", "gone", "an old status names another"],
)
def test_the_main_trainer_stays_for_as_long_as_it_is_there(was, attached, main):
    statuses = [status(1), status(2, main=attached)]
    decision = annotate(
        Decision(5),
        [Roster.of([partial(3)]), Roster.of([partial(2)])],
        Decision(4, main=was),
        MODEL,
        LogState(),
        statuses,
    )
    assert decision.main == main


def test_an_ensembles_step_is_the_mean_of_all_its_members():
    def step(in_settings, launched, failed=()):
        log_state = LogState()
        log_state.enter(Joined(1, "feeder", "node"))
        puts = tuple((rank, step, 1, 1, 0.0) for rank, step in enumerate((100, 100, 40)))
        log_state.enter(EventBatch(1, 1, b"", {}, [2], [0, 1], False, puts=puts, ensemble=(1, launched)))
        log_state.enter(EventBatch(1, 2, b"", {}, [], [], False, failed_ranks=failed))
        return annotate(
            Decision(5), [Roster.of([partial(3)])], Decision(4), MODEL, log_state, [], in_settings
        ).step

    assert [step(0, 0), step(12, 0), step(0, 12), step(3, 0)] == [100, 20, 20, 80]
    assert step(12, 0, failed=(3, 4, 5)) == 20
