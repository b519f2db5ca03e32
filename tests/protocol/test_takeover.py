"""A new leader waits for its stagers, by way of the links that its relays have kept."""

import pytest

from headrace.core.messages import Assignment, GroupReport, Hello, RelayResting
from headrace.protocol.round.first_answers import FirstAnswers
from tests.protocol.script import story

PATIENCE_S = 0.08
GRID = {"homes": tuple(range(12)), "group_size": 4}


def waits_s(stagers, missing):
    answers = FirstAnswers(0.0)
    for ms in range(5000):
        answers.review(missing, stagers, PATIENCE_S, ms / 1000)
        if not answers.are_awaited:
            return ms / 1000


@pytest.mark.parametrize(
    ("stagers", "missing", "expected_s"),
    [(8, 0, 0.0), (2, 1, 0.08), (64, 1, 0.08), (512, 10, 0.08), (8, 2, 0.24), (64, 8, 1.92), (512, 11, 3.0)],
)
def test_it_waits_long_only_for_more_than_a_few(stagers, missing, expected_s):
    assert waits_s(stagers, missing) == pytest.approx(expected_s, abs=0.002)


def take_over(run):
    term = run.pointer.term
    run.kill(run.leader)
    run.deliveries.clear()
    run.next(Assignment, lambda each: each.term > term)


def test_its_first_version_has_the_rows_that_are_slow_to_answer_and_nobodys_routes_change():
    with story(**GRID) as run:
        prompt = {member.id for member in run.site.posts["stager-0"].program.view.layout.groups[0]}
        take_over(run)
        slow = run.hold(GroupReport, lambda report: any(s.stager not in prompt for s in report.statuses))
        version = run.version
        run.wait(0.25)
        slow.release()
        run.train(1)
        assert slow.caught and len(run.contributors(version + 1)) == 12
        assert not run.seen(Assignment, lambda each: each.round.suspected)


def test_it_calls_the_same_relays_who_need_no_new_links():
    with story(**GRID) as run:
        run.wait(1.0)
        take_over(run)
        run.train(3)
        assert len(run.seen(Hello, lambda hello: hello.lane == "assignments")) == 6
        assert not run.seen(Hello, lambda hello: hello.lane == "reports")


def test_a_relay_that_is_not_called_again_hangs_up_on_its_mates():
    with story(**GRID) as run:
        run.wait(1.0)
        leaders = run.seen(Assignment, sender=run.leader)[-1]
        run.deliveries.clear()
        run.pause(leaders.receiver)
        run.wait(1.0)
        run.resume(leaders.receiver)
        resting = run.next(RelayResting, sender=leaders.receiver)
        run.until("the link has gone", lambda: resting.end.closed, within_s=1.0)
