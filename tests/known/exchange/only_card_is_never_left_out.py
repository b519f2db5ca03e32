"""A fast card that still connects but carries no gradients is never left out, if `staging.cards` names only that one.

Promised: "A card that fails, also silently, or that gets under an eighth of another's rate, is left out within about a
second, and `status` says so" (docs/guides/machines.md), and "A healthy trainer is not locked out" (docs/protocol.md, I11).

What happens: three nodes have `cards = ["hsn0"]` beside their usual card. On one node hsn0 begins to lose every large
packet, as it does behind a switch port with too small an MTU. From then on none of that node's gradients is applied,
though its usual card is sound. `status` has no `cards` incident, and calls the trainer "too slow". If the same card loses
all packets, the node goes over to its usual card within a second or two, and `status` says so.

Cause: transport/striping.py, `failed_cards`, compares only stripes on different cards, so it never fires. That leaves
transport/detours.py, `Detours._tick`, which breaks the stuck link but does not `rest` the card. So `Cards.in_order`
puts the same card first again, where the small packets of the handshake get through, and the new link sticks too.

With `control` the card loses all packets. With `slow` it works, at 20 Mbit/s, and is not left out either.
"""

import sys

import _rig


def judge():
    with _rig.cluster(
        settings={"staging.cards": ["hsn0"]}, SIZE=2_300_000, COMPUTE_S=0.1, SAMPLES=8
    ) as cluster:
        cluster.nodes(3)
        if min(cluster.watch(3)[2].values()) < 3:
            raise _rig.CannotTell("the machine is too busy")
        if "slow" in sys.argv:
            cluster.throttle("n1", "hsn0", 20)
        else:
            larger_than = 0 if "control" in sys.argv else 1000
            cluster.sh(
                "n1", "nft add table inet f; nft 'add chain inet f i { type filter hook input priority 0; }'"
            )
            cluster.sh("n1", f"nft add rule inet f i iifname hsn0 meta length gt {larger_than} drop")
        cluster.watch(10)
        versions, _, applied = cluster.watch(15)
        incidents = cluster.status()["verdict"]["incidents"]
    own, codes = applied.get("trainer-n1-0", 0), [incident["code"] for incident in incidents]
    return own < versions / 4 or not versions, (
        f"from 10 to 25 s after its card failed, n1 had gradients in {own} of {versions} versions; "
        f"status has the incidents {codes}"
    )


if __name__ == "__main__":
    _rig.main(judge)
