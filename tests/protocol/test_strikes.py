"""What a stager makes of its drafts' progress, and whom relays and the leader then give up."""

from itertools import combinations
from random import Random

import pytest

from headrace.protocol.round.strikes import Course, DraftProgress, latest_worthwhile
from headrace.protocol.run.vigilance import PulseWatch, Vigilance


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
