"""When the judge takes `no_target` for true. tests/meshes/test_matching.py has the feeder's side."""

import pytest

from check.judge.evidence import Evidence, Fate, Record
from check.judge.reasons import Causes


@pytest.mark.parametrize(
    ("kind", "steps", "closes", "is_true"),
    [
        ("parts", 3, False, True),
        ("parts", 3, True, False),
        ("parts", 4, False, False),
        ("mesh", 3, False, False),
        ("mesh", 2, True, True),
    ],
)
def test_only_particles_lack_a_target_in_whose_step_their_rank_died(kind, steps, closes, is_true):
    put = {"e": "put", "rank": 0, "inc": 1, "kind": kind, "first": 0, "n": 1, "box": None}
    life = [put | {"t": step, "step": step, "kept": [0], "dropped": {}} for step in range(steps)]
    life += [{"e": "closed", "t": steps}] * closes
    ev = Evidence(Record({"targets": None}, {"rank-0.1": life}, {"final": {"export": {}}}))
    Causes(ev).check((0, 1, 0, kind, 0), Fate("dropped", "no_target"))
    assert ev.checked["D6"] and list(ev.found) == ([] if is_true else ["D6"])
