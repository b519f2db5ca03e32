"""N42. `status` shows no failed card in a run of one stager.

Promised: a card that fails is left out, "and `status` says so" (docs/guides/machines.md).

What happens: the only node has two fast cards, and one fails silently. With `control` there are two nodes.

Cause: only stagers report cards, and only those that their links to other stagers use (transport/cards.py).
"""

import sys

import _rig


def judge():
    settings = {"staging.cards": ["hsn0", "hsn1"]}
    with _rig.cluster(settings=settings, SIZE=2_300_000, COMPUTE_S=0.1, SAMPLES=64) as cluster:
        cluster.nodes(2 if "control" in sys.argv else 1)
        cluster.watch(3)
        cluster.cut("n0", "hsn0")
        is_shown = _rig.within(
            15, lambda: any(each["code"] == "cards" for each in cluster.status()["verdict"]["incidents"])
        )
    return not is_shown, f"within 15 s status {'showed' if is_shown else 'did not show'} the failed card"


if __name__ == "__main__":
    _rig.main(judge)
