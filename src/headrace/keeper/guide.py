"""The leader's part in following: it names stagers to followers, and files their scores."""

from random import Random

from headrace.core.layout import Member
from headrace.core.messages import Answer, ReportScores, Status, Unavailable, WantDonor
from headrace.core.records import Scored
from headrace.keeper.log_writer import LogWriter
from headrace.protocol.log.commit_log_events import Append
from headrace.protocol.round.coordinator import Coordinator


class Guide:
    def __init__(self, writer: LogWriter, rounds: Coordinator, random: Random) -> None:
        self._writer, self._rounds, self._random = writer, rounds, random
        self._root = 0  # all are sent to one stager, so that only one trainer copies its weights out

    def answer(self, message: WantDonor | ReportScores) -> Answer | Unavailable:
        commit_log = self._writer.commit_log
        assert commit_log.published is not None
        pointer = commit_log.published.pointer
        if isinstance(message, WantDonor):
            return Answer(pointer, {}, donor=self._donor(message))
        if commit_log.log_state.closed or message.version > commit_log.version:
            return Unavailable()
        self._writer.step(Append(Scored(message.version, message.scores)))
        return Answer(pointer, {})

    def _donor(self, wanted: WantDonor) -> Member | None:
        statuses = self._rounds.statuses()
        if wanted.of == "held_out":
            chosen = self._random.choice(statuses).stager if statuses else 0
        else:
            able = [each for each in statuses if each.node.holds >= 0]

            def merit(each: Status) -> tuple[bool, bool, bool, int]:
                is_sound = each.stager != wanted.failed
                is_quick = not self._rounds.slow_nodes.why(each.stager)
                return is_sound, each.stager == self._root, is_quick, each.node.holds

            chosen = self._root = max(able, key=merit).stager if able else 0
        return next((member for member in self._rounds.layout.members() if member.id == chosen), None)
