"""The judge's rules for cases that a short run does not meet, on records that are written out here."""

import pytest

from check.judge import following
from check.judge.evidence import Evidence, Record


def false_commits(restores, surviving, events=()):
    versions = [
        {"version": v, "time": v, "restores": restores.get(v), "survives": v in surviving} for v in range(7)
    ]
    fates = [[[0, 1, 0, "rows"], [[["used"], [0]]]]]
    final = {"t": 9, "closed": True, "versions": versions, "fates": fates, "export": {"tally": [[0, 1.0]]}}
    told = [{"e": "followed commit", "t": v, "v": v} for v in range(7)]
    ev = Evidence(Record({"wall_clock_s": 0}, {"follower": told, "cluster": events}, {"final": final}))
    following.judge(ev)
    return [int(text.split()[5]) for text in ev.found["W2"]]


@pytest.mark.parametrize(
    ("restores", "surviving", "events", "undone"),
    [
        ({3: 1, 5: 1}, {0, 1, 5, 6}, [], [2, 4]),
        ({3: 1, 4: 1, 6: 1}, {0, 1, 6}, [], [2, 5]),
        ({3: 1, 5: 0}, {0, 5, 6}, [], [1, 2, 3, 4]),
        ({3: 1, 4: 1, 6: 0}, {0, 6}, [], [1, 2, 3, 4, 5]),
        ({3: 1, 5: 1}, {0, 1, 5, 6}, [{"e": "retrained", "t": 3, "v": 3, "source": 1}], [3, 4]),
    ],
)
def test_a_restore_is_undone_unless_the_next_one_repeats_it(restores, surviving, events, undone):
    assert false_commits(restores, surviving, events) == undone


@pytest.mark.parametrize(("place", "owed"), [("", [True] * 4), ("a", [True, True, False, True])])
def test_only_an_attached_run_owes_nothing_for_a_start_that_came_after_its_close(place, owed):
    puts = [
        {"e": "put", "t": t, "rank": 0, "inc": inc, "step": t, "kind": "rows", "first": 0, "n": 1}
        for inc, t in [(1, 2), (1, 6), (2, 7), (3, 8)]
    ]
    final = {"export": {}, "fates": [[[0, 3, 9, "rows"], [[["used"], [0]]]]]}
    lives = {"rank": puts, "cluster": [{"e": "attached", "t": 1}, {"e": "closed", "t": 5}]}
    ev = Evidence(Record({"place": place}, lives, {"final": final}))
    assert [ev.is_owed(put) for put in puts] == owed
