"""The judge's rule for what a follower calls committed, on histories that are written out."""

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
