"""A feeder that inherits a ring must find in it all that its unsent windows rest on."""

import numpy as np

from tests.spanning.cases import KIND, whole
from tests.spanning.nodes import Nodes


def test_a_window_whose_rank_has_no_box_at_its_target_outlives_its_feeder():
    nodes = Nodes(2)
    ranks = [nodes.rank(n, n, **whole(8, 8, target_after=1)) for n in range(2)]

    def put(rank, step, rows):
        ranks[rank].put(step, KIND, {"origin": (0, 0), "u": np.full((rows, 8), step, "f4")})

    for rank, step, rows in (0, 0, 8), (1, 0, 0), (0, 1, 0):
        put(rank, step, rows)
    nodes.run(2)  # in which all that is over becomes durable
    nodes.replace_feeder(0)
    put(1, 1, 8)
    for rank in ranks:
        rank.close("finished")
    nodes.run(20)
    assert nodes.fates() == {0: {"sent": 1}, 1: {"no_target": 1}}
