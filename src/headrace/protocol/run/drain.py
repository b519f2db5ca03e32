"""When a drain is complete: no feeder or stager has a fresh sample left that can still get to a trainer.

A node that is silent is declared lost, and so ends the wait for its samples. One that answers the leader may
yet be cut off from all who could use them. Such samples are waited for as long as `out_of_reach_s`, counted
only while somebody could take them. They are dropped at the close, unless a link comes back before it.

The last samples may also be dropped for killing the last trainer. The drain then waits for the next one,
which alone can make the versions since the last commit again.
"""

from headrace.core.messages import HUNGRY_FILL, FeederReport, Status
from headrace.core.settings.config import Config
from headrace.protocol.recovery.absences import few
from headrace.protocol.recovery.checkpoint_schedule import WORTH_TELLING_S
from headrace.protocol.run.membership import Seen

OUT_OF_REACH_S = 30.0
LAST_SAMPLES = "the last samples"


def out_of_reach_s(config: Config) -> float:
    return max(OUT_OF_REACH_S, config.run.lost_after_s)


class Drain:
    """Call each method at every heartbeat, with a clock that stands still in an outage of the keepers."""

    def __init__(self, config: Config) -> None:
        self._limit_s = out_of_reach_s(config)
        self.waiting_for = ""  # in words for people
        self.given_up: list[str] = []  # the nodes whose samples are no longer waited for
        self._room_since: float | None = None
        self._stuck: tuple[dict[int, int], float] = {}, 0.0  # who holds how many, and since when
        self._restart_s = config.training.wait_for_node_s
        self._with_a_replica: tuple[set[int], float] = set(), 0.0  # who held samples when one was last seen

    def has_left_feeders(self, holders: list[FeederReport], takers: list[Status], now: float) -> bool:
        self.waiting_for, self.given_up = "", []
        if self._room_since is None or not any(each.samples.fill < HUNGRY_FILL for each in takers):
            self._room_since = now
        still_s = min([now - self._room_since, *(each.unanswered_s for each in holders)])
        return self._does_without([each.name for each in holders], "a stager", still_s)

    def has_left_stagers(self, awaited: dict[int, Seen], taking_part: list[Status], now: float) -> bool:
        samples = {stager: seen.status.samples for stager, seen in awaited.items() if seen.status}
        held = {stager: each.unseen - each.passing for stager, each in samples.items()}
        # Trainers that are behind will catch up, unless a donor has left them unanswered.
        able = (s for s in taking_part if s.node.replicas or (s.node.active and not s.catch_up.failed))
        usable = [each.samples.unseen - each.samples.passing for each in able]
        if held != self._stuck[0] or not usable or any(usable):
            self._stuck = held, now
        holders = [awaited[stager].member.name for stager, each in samples.items() if each.unseen]
        still_s = now - self._stuck[1]
        if any(each.passing for each in samples.values()):  # a stager counts them only while their link lives
            still_s = min(still_s, self._limit_s)
        return self._does_without(holders, "a trainer", still_s)

    def awaits_a_trainer(self, statuses: list[Status], is_saved: bool, now: float) -> bool:
        if any(each.node.replicas for each in statuses):
            self._with_a_replica = {each.stager for each in statuses if each.samples.unseen}, now
            return False
        holders, seen_at = self._with_a_replica
        left_s = seen_at + self._restart_s - now
        is_emptied = any(each.stager in holders for each in statuses) and not any(
            each.samples.unseen for each in statuses
        )
        if is_saved or not is_emptied or left_s <= 0:  # I18: the drain ends though no trainer comes
            return False
        if now - seen_at > WORTH_TELLING_S and not self.waiting_for:
            self.waiting_for = (
                "a trainer to make the last versions again: start one, or the run goes back to its last "
                f"checkpoint in {left_s:,.0f} s (training.wait_for_node_s)"
            )
        return True

    def _does_without(self, nodes: list[str], taker: str, still_s: float) -> bool:
        if not nodes or still_s > self._limit_s:  # I18: a drain gives up samples that are out of reach
            self.given_up += nodes
            return True
        if still_s > WORTH_TELLING_S:
            self.waiting_for = (
                f"{LAST_SAMPLES} on {few(sorted(nodes))} to reach {taker}: mend the links to the training "
                f"nodes, or the run closes without them in {self._limit_s - still_s:,.0f} s"
            )
        return False
