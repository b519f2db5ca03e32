"""8006. Each new try of a node's only card, while it is bad, holds up a round.

Promised: "One slow, lossy or throttled node, link or keeper does not set the others' pace."

What happens: three nodes have `cards = ["hsn0"]`, and one's begins to lose every large packet. It is left out, and
after each rest a round stalls on it again. With `control` the card is sound.

Cause: transport/detours.py takes a card that has rested back into use before it has carried a trial.
"""

import sys

import _rig


def judge():
    with _rig.cluster(
        settings={"staging.cards": ["hsn0"]}, SIZE=2_300_000, COMPUTE_S=0.1, SAMPLES=8
    ) as cluster:
        cluster.nodes(3)
        cluster.watch(2)
        if (usual_s := cluster.watch(5)[1]) > 0.4:
            raise _rig.CannotTell(f"the machine is too busy: a round took {usual_s} s with no fault")
        if "control" not in sys.argv:
            cluster.sh(
                "n1", "nft add table inet f; nft 'add chain inet f i { type filter hook input priority 0; }'"
            )
            cluster.sh("n1", "nft add rule inet f i iifname hsn0 meta length gt 1000 drop")
        cluster.watch(6)
        longest_s = cluster.watch(30)[1]
    return (
        longest_s > usual_s + 0.3,
        f"from 6 s after the fault, a round took {longest_s} s, for {usual_s} before",
    )


if __name__ == "__main__":
    _rig.main(judge)
