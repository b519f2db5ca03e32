"""Takes the slices from an owner that may have paused, long before a large grid could suspect it.

Among hundreds of busy stagers the leader's patience is most of a round, since it must outlast the slowest
answers. But a stager that runs says so in good time: it seals its gradient, reports a slip (strikes.py), or
answers a heartbeat. An owner that has done none of that when the round closes is *mute*. The sum must then
begin again anyway, so it does that without that owner.

A mute stager is relieved, and not suspected. It is still sent the mean, so a wrong guess costs only its
row-mates some slices. It owns its own again in the round after it has answered a heartbeat.

None of this affects safety.
"""

from collections.abc import Mapping

from headrace.core.layout import Routes
from headrace.protocol.run.membership import Seen


class MuteOwners:
    def __init__(self) -> None:
        self.since: dict[int, float] = {}  # by stager

    def add(self, stagers: set[int], routes: Routes, now: float) -> set[int]:
        """Returns those that are taken to be mute.

        Where much of a row seems to be, its relay is more likely late. Nor is a row left thin: see Routes.
        """
        width = max(map(len, routes.present))
        mute = set[int]()
        for owners in routes.owners_by_group.values():
            if 2 * len(owners - stagers) >= min(width, routes.slices):
                mute |= owners & stagers
        self.since |= dict.fromkeys(mute, now)
        return mute

    def review(self, seen: Mapping[int, Seen]) -> None:
        self.since = {s: at for s, at in self.since.items() if s in seen and seen[s].answered_at < at}
