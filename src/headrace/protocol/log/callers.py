"""Whether more training nodes call a standby than its leader hears, so that the standby should take over.

A stager asks the keepers to let it join only while it hears no leader. A leader that is cut off from most
nodes would take that for their deaths, and have their samples thrown away.

A node may be able to call and not to be called. So a takeover that reached no more nodes than the leader
before is not soon tried again.
"""

from headrace.core.messages import LeaderReach

INSISTING_S = 1.0  # a stager that hears no leader asks each keeper within this
IN_VAIN_S = 120.0


class Callers:
    def __init__(self) -> None:
        self._calls: dict[str, tuple[float, float]] = {}  # by node: its first and last of an unbroken run
        self._to_beat = 0  # the nodes that the leader heard when they were last outnumbered
        self._heard = 0  # by this keeper, when it last led
        self._led_at = self._bid_at = self._in_vain_until = float("-inf")

    def note(self, node: str, now: float) -> None:
        first, _ = self._calls.get(node, (now, now))
        self._calls[node] = first, now

    def tick(self, leads: bool, own: LeaderReach, now: float) -> None:
        self._calls = {node: at for node, at in self._calls.items() if now - at[1] < 2 * INSISTING_S}
        if leads and now - self._bid_at < INSISTING_S:
            self._in_vain_until = now + IN_VAIN_S
        if own.training_nodes is not None:
            self._heard, self._led_at = own.training_nodes, now
        if (own.training_nodes or 0) > self._to_beat:
            self._in_vain_until = now

    def heard_fewer(self, leaders: LeaderReach, now: float) -> bool:
        """Whether this keeper has lately led, and may then have heard fewer nodes than the leader does."""
        is_fewer = leaders.training_nodes is None or self._heard < leaders.training_nodes
        return is_fewer and now - self._led_at < IN_VAIN_S

    def outnumber(self, leaders: LeaderReach, now: float) -> bool:
        """If so, a term of ours that begins just afterwards is taken to have that reason."""
        calling = sum(last - first > INSISTING_S > now - last for first, last in self._calls.values())
        if leaders.training_nodes is None or calling <= leaders.training_nodes or now < self._in_vain_until:
            return False
        self._to_beat, self._bid_at = leaders.training_nodes, now
        return True
