"""When a load counts as an overload, and the keep rate while the trainers' intake is not known."""

import pytest

from headrace.keeper.flow.horizon import Flows, Horizon

INTAKE, DEMAND = 100.0, 1000.0


def rates(horizon, began_s, seconds, **flows):
    found = []
    for tick in range(4 * seconds):
        horizon.update(began_s + tick / 4, Flows(demand=DEMAND, latest_demand=DEMAND, step_s=2, **flows))
        found.append(horizon.rate)
    return found


def overloaded(**flows):
    horizon = Horizon(1.0, 0.0)
    assert rates(horizon, 0, 20, intake=INTAKE, stock=2 * INTAKE, is_full=True, **flows)[-1] < 0.12
    return horizon


HEAVY, LIGHT = {"intake": INTAKE, "stock": 20 * DEMAND}, {"intake": 0.0, "stock": 0.0}


def test_a_load_is_shed_only_once_it_has_lasted():
    found = rates(Horizon(1.0, 0.0), 0, 32, **HEAVY)
    assert min(found[: 4 * 29]) == 1 and found[-1] < 0.12


def shed_at(stock_at):
    """A load of 1.2, in steps of 4 s, whose stock takes a quarter of a minute to pass the reserve."""
    horizon = Horizon(1.0, 0.0)
    for now in range(100):
        horizon.update(now, Flows(INTAKE, stock_at(now), 1.2 * INTAKE, 1.2 * INTAKE, step_s=4))
        if horizon.rate < 1:
            return now


def test_a_mild_overload_is_timed_from_its_start_and_not_from_its_backlog():
    assert 30 <= shed_at(lambda now: 0.2 * INTAKE * now) <= 31


def test_a_load_that_left_no_stock_was_not_above_the_intake_whatever_was_measured():
    assert shed_at(lambda now: 0.2 * INTAKE * max(0, now - 20)) >= 50


def test_a_backlog_that_was_cleared_is_forgotten():
    horizon = Horizon(1.0, 0.0)
    for began_s in range(0, 120, 30):
        assert min(rates(horizon, began_s, 25, **HEAVY) + rates(horizon, began_s + 25, 5, **LIGHT)) == 1


def test_bursts_add_up_while_their_backlog_stays():
    horizon = Horizon(1.0, 0.0)
    assert min(rates(horizon, 0, 20, **HEAVY)) == 1
    assert min(rates(horizon, 20, 20, intake=2 * DEMAND, stock=20 * DEMAND)) == 1
    assert rates(horizon, 40, 12, **HEAVY)[-1] < 0.12


def test_a_run_that_has_long_been_light_is_given_longer_but_not_for_ever():
    horizon = Horizon(1.0, 0.0)
    rates(horizon, 0, 300, **LIGHT)
    found = rates(horizon, 300, 125, **HEAVY)
    assert min(found[: 4 * 119]) == 1 and found[-1] < 0.12


def test_an_overload_is_not_proved_anew_when_its_rate_has_touched_one():
    horizon = overloaded()
    assert rates(horizon, 20, 10, **LIGHT)[-1] == 1
    assert rates(horizon, 30, 4, **HEAVY)[-1] < 0.12


@pytest.mark.parametrize(("intake", "is_thinned"), [(INTAKE, True), (2 * DEMAND, False)])
def test_a_drain_thins_the_backlog_in_the_end_unless_the_trainers_have_warmed_up(intake, is_thinned):
    horizon, limits_s = Horizon(1.0, 0.0), []
    rates(horizon, 0, 10, **HEAVY)
    horizon.update(10, Flows(**HEAVY, demand=1, latest_demand=1, step_s=2))  # the ranks are finishing
    for now in range(11, 33):
        horizon.drain(now, intake)
        limits_s.append(horizon.stocking.limit_s)
    assert not any(limits_s[:19]) and bool(limits_s[-1]) == is_thinned


def test_a_new_leader_keeps_the_doubt_until_it_sees_no_backlog():
    horizon = Horizon(1.0, 0.0, DEMAND)
    rates(horizon, 0, 2, intake=0.0, stock=20 * DEMAND)
    assert horizon.doubted_load == DEMAND
    rates(horizon, 2, 4, intake=INTAKE, stock=0.0)
    assert horizon.doubted_load == 0


@pytest.mark.parametrize("odd_s", [range(4, 24), range(22, 32)])
def test_a_backlog_is_thinned_by_the_usual_step_though_a_pause_lengthened_the_readings(odd_s):
    horizon = Horizon(1.0, 0.0)
    for tick in range(4 * 31):
        step_s = 4 if tick // 4 in odd_s else 2
        horizon.update(tick / 4, Flows(**HEAVY, demand=DEMAND, latest_demand=DEMAND, step_s=step_s))
    assert horizon.stocking.limit_s and horizon.stocking.step_s == 2


def test_the_keep_rate_does_not_jump_with_an_odd_reading_of_the_step():
    horizon = overloaded()
    before = horizon.rate
    for tick in range(4 * 8):
        horizon.update(20 + tick / 4, Flows(INTAKE, 2 * INTAKE, DEMAND, DEMAND, step_s=4))
        assert horizon.rate == pytest.approx(before, rel=0.04)


def test_trainers_that_are_short_of_samples_get_more_soon_but_no_flood():
    found = rates(overloaded(), 20, 10, intake=0.0, stock=0.0)
    assert 0.15 < found[4 * 2] < 0.25 and found[-1] == 1


def test_the_rate_stays_while_training_has_stopped():
    assert max(rates(overloaded(), 20, 10, intake=0.0, stock=5 * INTAKE)) < 0.12


def test_the_reserve_outlasts_whole_rounds_and_not_only_their_compute():
    assert overloaded(batch_s=0.5, cycle_s=1.5).period_s == 6
    assert overloaded(batch_s=0.5).period_s == 2


def test_an_intake_that_was_measured_too_low_does_not_starve_the_trainers_for_good():
    """They could use twice as much, and cannot measure that until they have a stock."""
    horizon, stock, starved_s = overloaded(), 0.0, 0.0
    for tick in range(4 * 40):
        horizon.update(20 + tick / 4, Flows(INTAKE, stock, DEMAND, DEMAND, step_s=2))
        stock = max(0.0, stock + (horizon.rate * DEMAND - 2 * INTAKE) / 4)
        starved_s += (not stock) / 4
        if stock > 0.5 * INTAKE:
            break
    assert starved_s < 8 and horizon.rate < 0.3


def test_trainers_that_run_dry_between_long_pauses_are_supplied_by_the_intake_that_they_measure():
    horizon = overloaded()
    for began_s in range(20, 120, 20):
        found = rates(horizon, began_s, 19, intake=INTAKE, stock=12 * INTAKE, pause_s=15)
        found += rates(horizon, began_s + 19, 1, intake=INTAKE, stock=0, pause_s=15)
        assert max(found) < 0.12


@pytest.mark.parametrize("horizon", [Horizon(0.3, 0.0), overloaded()], ids=["new leader", "new feeders"])
def test_nothing_is_thinned_while_no_feeder_knows_the_length_of_a_step(horizon):
    for now in range(20, 60):
        horizon.update(now, Flows(**HEAVY, demand=0, latest_demand=0, step_s=0))
        assert horizon.rate < 1 and not horizon.stocking.limit_s
    horizon.update(60, Flows(**HEAVY, demand=DEMAND, latest_demand=DEMAND, step_s=20))
    assert horizon.stocking.limit_s == pytest.approx(54)


def test_a_drain_thins_by_the_last_step_that_was_measured_and_a_new_leader_by_none():
    horizon, new = Horizon(1.0, 0.0), Horizon(1.0, 0.0, DEMAND)
    for now in range(40):
        horizon.update(now, Flows(**HEAVY, demand=DEMAND, latest_demand=DEMAND, step_s=20))
    horizon.update(40, Flows(**HEAVY, demand=0, latest_demand=0, step_s=0))  # the ranks have finished
    for now in range(41, 100):
        horizon.drain(now, INTAKE), new.drain(now, INTAKE)
    assert (horizon.stocking.limit_s, new.stocking.limit_s) == (34, 0)


@pytest.mark.parametrize(("light_s", "patience_s"), [(0, 30), (60, 60)])
def test_leaders_that_follow_one_another_share_one_patience(light_s, patience_s):
    horizon = Horizon(1.0, 0.0)
    rates(horizon, 0, light_s, **LIGHT)
    for heavy_s in range(0, 2 * patience_s, 12):
        if min(rates(horizon, light_s + heavy_s, 12, **HEAVY)) < 1:
            break
        horizon = Horizon(1.0, light_s + heavy_s + 12, horizon.doubted_load, 2, horizon.doubted_s)
    assert patience_s - 12 <= heavy_s <= patience_s
