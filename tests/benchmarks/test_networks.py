"""That the benchmark's parts work, at the smallest size. Nothing here judges a speed."""

import shutil

import pytest

from benchmarks import networks
from check.cluster.site import refusal


def test_it_imposes_its_conditions_and_counts_bytes_between_racks():
    if why := refusal() or (not shutil.which("strace") and "it needs strace"):
        pytest.skip(why)
    sizes = "--size small --trainers 2 --ranks 2 --calm 2 --for 1 --racks 2 --ignore-racks --sync-ms 1"
    result = networks.main([*sizes.split(), "--conditions", "loss:1", "thin:1000"])
    assert not result["violations"]
    assert result["calm"]["between_racks_mb"] > 0
    assert {"loss:1", "thin:1000"} <= result.keys()
