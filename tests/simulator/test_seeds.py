import subprocess
import sys

import pytest

from tests.simulator.story import simulate

SEEDS, CHUNK = 500, 10


@pytest.mark.parametrize("first", range(0, SEEDS, CHUNK))
def test_every_promise_holds(first):
    results = [simulate(seed) for seed in range(first, first + CHUNK)]
    assert {result.seed: result.violations for result in results if result.violations} == {}
    assert all(
        result.counts["used"] for result in results if result.counts["versions"] > result.counts["faults"]
    )


def test_a_seed_replays_exactly_whatever_ran_before_and_whatever_the_hash_seed(request):
    here = [simulate(seed).fingerprint for seed in (5, 4, 3)][::-1]
    code = "from tests.simulator.story import simulate; print([simulate(s).fingerprint for s in (3, 4, 5)])"
    for hash_seed in ("1", "2"):
        there = subprocess.check_output(
            [sys.executable, "-c", code],
            cwd=request.config.rootpath,
            env={"PYTHONHASHSEED": hash_seed},
            text=True,
        )
        assert there.strip() == str(here)
    assert len(set(here)) == 3
