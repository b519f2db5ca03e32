"""After one pause of its node, a healthy trainer misses three rounds in a row.

Promised: after two misses a trainer is awaited (I11).
Happens: in the simulator, with an exchange that is longer than the compute, in about one seed of 16.
Cause: a trainer that is still applying updates is told that it may begin, but protocol/session.py, `is_awaited`, does not count it.
The round closes with its Begin on the way.
"""

import _tools as tools


def judge(_):
    from tests.simulator.test_lockout import HOMES, lock_outs

    # Any change to the protocol shifts which seeds show it, so it looks for one.
    outcomes = (list(lock_outs(0.02, HOMES["a node each"], "node", seed)) for seed in range(91006, 91018))
    found = next(filter(None, outcomes), [])
    return bool(found), "; ".join(found) or "every trainer was soon back"


if __name__ == "__main__":
    tools.main(judge)
