"""`forgotten` is true only of the attempts that the command took. Steps 4 and 5 are forgotten at 100 s."""

import pytest

from check.judge.evidence import Evidence, Record
from check.judge.reasons import Causes

BEGAN = {1: 10, 2: 50, 3: 120}  # each attempt at steps 0 to 9, by its incarnation


@pytest.mark.parametrize(
    ("incarnation", "step", "current", "reached", "is_true"),  # the first attempt ends at `reached`
    [
        (1, 4, False, 9, True),
        (1, 6, False, 9, False),
        (2, 4, False, 9, False),
        (2, 4, True, 9, True),
        (3, 4, True, 9, False),
        (2, 4, False, 4, False),
        (2, 5, False, 4, True),  # it was put only once
        (2, 6, False, 4, False),
        (2, 5, False, 9, False),  # the first put it too, though nobody has trained on that yet
    ],
)
def test_a_repeat_and_a_later_attempt_are_not_forgotten(incarnation, step, current, reached, is_true):
    order = {"e": "forgetting", "t": 100, "first": 4, "last": 5, "member": None, "current": current}
    lives = {"cluster": [order, {"e": "kept", "t": 103, "promise": "Q20"}], "trainer-0.1": []}
    lives["rank-0.1"] = [{"e": "start", "t": 0, "rank": 0}]
    for inc, t in BEGAN.items():
        put = {"t": t, "rank": 0, "inc": inc, "salt": inc, "kind": "rows", "first": 0, "n": 1, "dropped": {}}
        steps = range(1 + (reached if inc == 1 else 9))
        lives["rank-0.1"] += [put | {"e": e, "step": at} for at in steps for e in ("putting", "put")]
        samples = [[0, inc, at, "rows", 0, True] for at in (0, 4)]
        lives["trainer-0.1"].append(
            {"e": "gradient", "t": t + 1, "c": inc, "base": inc, "samples": samples, "odd": ""}
        )
    final = {"t": 200, "export": {"tally": [[inc, 1.0] for inc in BEGAN]}}
    ev = Evidence(Record({"targets": None}, lives, {"final": final}))
    key = (0, incarnation, step, "rows", 0)
    assert Causes(ev)._happened(key, ev.put_of[key], "forgotten") == is_true
