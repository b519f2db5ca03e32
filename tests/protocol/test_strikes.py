"""What a stager makes of its drafts' progress, and whom relays and the leader then give up (I11, I18)."""

from itertools import combinations
from random import Random

import pytest

from headrace.protocol.round.copies import Copies
from headrace.protocol.round.strikes import Course, DraftProgress, latest_worthwhile
from headrace.protocol.run.vigilance import PulseWatch, Vigilance
from tests.protocol.machines import grid
from tests.protocol.rig import Leader, computing, sealed


def draft(course, usual_s, writes):
    progress = DraftProgress(course, usual_s, now=0.0)
    for elements, at in writes:
        progress.note_write(elements, at)
    return progress


def learnt():
    """Half of the vector at 0.5 of the time, and the rest at 0.9."""
    course = Course()
    draft(course, 1.0, [(50, 0.5), (100, 0.9)]).note_submitted(1.0)
    return course


def test_a_draft_is_held_to_the_last_ones_course_at_its_own_length():
    assert draft(learnt(), 2.0, [(50, 1.0)]).slip_s(1.8) == 0
    assert draft(learnt(), 2.0, [(50, 1.3)]).slip_s(1.3) == pytest.approx(0.3)
    stalled = draft(learnt(), 2.0, [])
    assert stalled.slip_s(1.2) == pytest.approx(0.4)
    assert stalled.slips_at(0.4) == pytest.approx(1.2)


def test_a_draft_that_met_a_pause_sets_no_course():
    course = learnt()
    draft(course, 1.0, [(50, 0.5), (100, 2.9)]).note_submitted(3.0)
    assert course.next_share(0) == 0.5


def test_the_wait_that_is_chosen_is_the_best_for_any_subset_of_the_late():
    random = Random(0)
    for _ in range(200):
        late = [(random.uniform(0, 1), random.randint(1, 3)) for _ in range(random.randint(0, 6))]

        def gain(awaited):
            return 0.1 * sum(count for _, count in awaited) - max((at for at, _ in awaited), default=0)

        until = latest_worthwhile(late, 0.0, 0.1)
        best = max(gain(some) for size in range(len(late) + 1) for some in combinations(late, size))
        assert gain([each for each in late if each[0] <= until]) == pytest.approx(best)


@pytest.mark.parametrize(("stopped", "accused"), [({2}, [(2,)]), ({1, 2, 3, 4}, [])])
def test_a_relay_accuses_a_mate_once_unless_it_hears_next_to_nobody(stopped, accused):
    watch, mates, found = PulseWatch(), {1, 2, 3, 4}, []
    for tick in range(10):
        for mate in mates - stopped if tick else mates:
            watch.hear(mate)
        found.append(watch.tick(len(mates)))
    assert list(filter(None, found)) == accused


def test_accusations_of_one_stager_are_not_heeded_once_they_keep_proving_vain():
    vigilance, lossy, paused = Vigilance(0.0), [], []
    for _ in range(4):
        lossy.append(vigilance.heeds(1))
        paused.append(vigilance.heeds(2))
        vigilance.note({1, 2}, {2}, 0.0)
    assert lossy == [True, True, False, False] and all(paused)


def test_a_relay_waits_longer_for_a_mate_whose_pulses_have_lapsed_but_not_for_ever():
    watch, accused_in = PulseWatch(), []
    for tick in range(60):
        for mate in {1, 2, 3} - ({2} if tick % 10 > 5 or tick >= 40 else set()):
            watch.hear(mate)
        accused_in += [tick] * len(watch.tick(3))
    assert [tick // 10 for tick in accused_in] == [0, 4]


@pytest.mark.parametrize(("misses", "is_struck"), [(0, True), (1, False)])
def test_a_gradient_that_slips_is_struck_unless_its_trainer_has_just_missed(misses, is_struck):
    leader, others = Leader(16), [*range(1, 16)]
    leader.at(0.0, *map(computing, others), computing(16, misses=misses))
    _, planned = leader.at(0.3, computing(16, 0.2, misses=misses, slip_s=0.3))
    assert planned == (others if is_struck else [*others, 16])


@pytest.mark.parametrize(
    ("rows", "with_shares", "is_enough"),
    [
        ([{1, 2}, {3, 4}], {3, 4}, True),
        ([{1, 2}, {3, 4}], {1, 2, 3}, False),
        ([{1, 2}, {3}], {1, 2, 3}, False),
    ],
)
def test_only_another_whole_row_of_two_or_more_can_do_without_a_silent_stager(rows, with_shares, is_enough):
    routes = grid(4, 2)
    routes.owners_by_group = dict(enumerate(rows))
    copies = Copies(routes)
    for stager in with_shares:
        copies.hear(stager, 0, 7)
    assert copies.can_do_without({1}) == is_enough


@pytest.mark.parametrize("is_summed", [True, False])
def test_a_silent_stager_stays_in_the_plan_only_if_the_sums_are_done(is_summed):
    leader, everybody = Leader(4, 65536), [1, 2, 3, 4]
    leader.at(0.0, *map(computing, everybody))
    attempt, owners = leader.rounds.plan_for(0).attempt, leader.rounds.routes.owners
    assert owners == {1, 2}
    leader.at(0.5, *(sealed(s, attempt=attempt, share=7 * (is_summed and s in owners)) for s in everybody))
    leader.silent = {4}
    assert leader.at(0.6) == ("SUMMING", everybody if is_summed else [1, 2, 3])


@pytest.mark.parametrize(("stagers", "left_out"), [(8, {2}), (32, {1, 2})])
def test_among_many_a_failed_plan_does_not_take_back_one_that_would_begin_late(stagers, left_out):
    leader = Leader(stagers)
    leader.silent = {1}
    leader.at(0.3, *map(computing, range(2, stagers + 1)))
    leader.silent = {2}
    assert leader.at(0.4) == ("COLLECTING", list(range(3, stagers + 1)))
    assert leader.rounds.suspected == left_out
