"""Nodes with two network cards each, as network namespaces. To be made only inside `site.PRIVATE`.

Each card is plugged into a switch of its own. The switches are in the caller's namespace.
"""

from pathlib import Path

from check.cluster.site import sh

CARDS = ("card0", "card1")
FAULTS = ("down", "silent", "slow")


class TwoCards:
    def __init__(self, folder: Path, nodes: int, mbit_s: int) -> None:
        self._folder, self._mbit_s = folder, mbit_s
        sh("ip", "link", "set", "lo", "up")
        self.network(-1).touch()
        sh("mount", "--bind", "/proc/self/ns/net", self.network(-1))
        for card in range(len(CARDS)):
            switch = f"""link add name switch{card} type bridge
                address add {self.address(-1, card)}/24 dev switch{card}
                link set switch{card} address 02:00:00:00:00:0{card} up
            """
            sh("ip", "-batch", "-", stdin=switch)
        for node in range(nodes):
            self.network(node).touch()
            sh("unshare", f"--net={self.network(node)}", "ip", "link", "set", "lo", "up")
            for card, name in enumerate(CARDS):
                cable = f"ip link add name port{node}-{card} up type veth peer name {name} netns"
                sh(*cable.split(), self.network(node))
                sh(*self.enter(node), "ip", "address", "add", f"{self.address(node, card)}/24", "dev", name)
                self.mend(node, card)

    def address(self, node: int, card: int) -> str:
        """Node -1 is the caller."""
        return f"10.214.{card}.{node + 2}"

    def network(self, node: int) -> Path:
        return self._folder / f"node-{node}.net"

    def enter(self, node: int) -> list[str]:
        return ["nsenter", f"--net={self.network(node)}"]

    def strike(self, fault: str, node: int, card: int) -> None:
        if fault == "down":
            sh(*self.enter(node), "ip", "link", "set", CARDS[card], "down")
        elif fault == "silent":  # the card still has its carrier
            sh(*self.enter(-1), "ip", "link", "set", f"port{node}-{card}", "nomaster")
        else:
            self._cap(node, card, self._mbit_s / 100)

    def mend(self, node: int, card: int) -> None:
        sh(*self.enter(-1), "ip", "link", "set", f"port{node}-{card}", "master", f"switch{card}")
        sh(*self.enter(node), "ip", "link", "set", CARDS[card], "up")
        self._cap(node, card, self._mbit_s)

    def _cap(self, node: int, card: int, mbit_s: float) -> None:
        bucket = f"rate {mbit_s}mbit burst {max(128, round(mbit_s))}kb latency 20ms".split()
        sh(*self.enter(node), "tc", "qdisc", "replace", "dev", CARDS[card], "root", "tbf", *bucket)
