"""The leader's part in following: it names stagers to followers, and files their scores."""

from random import Random

from headrace.core.host import Link, Receiver
from headrace.core.layout import Member
from headrace.core.messages import Answer, ReportScores, Status, Unavailable, WantDonor
from headrace.core.stored.records import Scored
from headrace.keeper.log_writer import LogWriter
from headrace.protocol.log.commit_log_events import Append, FileSegment, KeepForScorer
from headrace.protocol.round.coordinator import Coordinator

MOST_UNANSWERED = 64


class Guide:
    def __init__(self, writer: LogWriter, rounds: Coordinator, random: Random) -> None:
        self._writer, self._rounds, self._random = writer, rounds, random
        self._root = 0  # all are sent to one stager, so that only one trainer copies its weights out
        self._reporters: list[tuple[Link, int]] = []  # each with the segment that it waits for
        self._scores_in = 0  # the segment that takes the latest scores

    def serve(self, link: Link, message: WantDonor | ReportScores) -> None:
        commit_log = self._writer.commit_log
        assert commit_log.published is not None
        pointer, log_state = commit_log.published.pointer, commit_log.log_state
        if isinstance(message, WantDonor):
            if message.scorer and pointer.commit:
                self._writer.step(
                    KeepForScorer(message.scorer, (*message.scoring, pointer.commit.file.number))
                )
            return _reply(link, Answer(pointer, {}, donor=self._donor(message)))
        if message.id not in log_state.reports:
            if log_state.closed:
                return _reply(link, Unavailable("the run has closed"))
            if message.version > commit_log.version:
                return _reply(link, Unavailable("the run has no such version"))
            self._scores_in = log_state.segments + 1
            self._writer.step(Append(Scored(message.version, message.scores, message.id)))
            self._writer.step(FileSegment())
        link.receiver = Receiver()
        self._reporters.append((link, self._scores_in))
        if len(self._reporters) > MOST_UNANSWERED:
            _reply(self._reporters.pop(0)[0], Unavailable())  # it will ask again
        self.on_published()

    def on_published(self) -> None:
        published = self._writer.commit_log.published
        assert published is not None
        durable = published.pointer.segment.number if published.pointer.segment else 0
        while self._reporters and self._reporters[0][1] <= durable:
            _reply(self._reporters.pop(0)[0], Answer(published.pointer, {}))

    def close(self) -> None:
        while self._reporters:
            _reply(self._reporters.pop()[0], Unavailable())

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


def _reply(link: Link, message: Answer | Unavailable) -> None:
    link.send(message)
    link.finish()
