"""Which state a version is, when its replicas disagree (I3)."""

from random import Random
from types import SimpleNamespace

from headrace.core.config import Config
from headrace.core.records import CommitPointer, Decision
from headrace.protocol.effects import RecordState
from headrace.protocol.log.commit_log_events import RecordDigest
from headrace.protocol.log.log_state import LogState
from headrace.protocol.round.coordinator import Coordinator
from headrace.protocol.round.quorums import Vote

RIGHT, WRONG = 11, 22


def test_a_tie_waits_for_the_replicas_that_lag():
    commit_log = SimpleNamespace(pointer=CommitPointer(decision=Decision(3)), version=3, log_state=LogState())
    statuses = [
        SimpleNamespace(
            version=3, replicas=1, active=1, blank=0, lacks=0, absent=(), computed=(), votes=votes
        )
        for votes in ({WRONG: 1}, {RIGHT: 1}, {})
    ]
    membership = SimpleNamespace(
        seen={n: SimpleNamespace(status=s) for n, s in enumerate(statuses)},
        members=range(3),
        answering=lambda now: statuses,
        patience_s=0.1,
    )
    rounds = Coordinator(commit_log, membership, Config(), Random(0), 0.0)
    assert [rounds.step(RecordState(), now) for now in (0.0, 1.0)] == [[], []]
    statuses[2].votes = {RIGHT: 1}
    (record,) = rounds.step(RecordState(), 1.0)
    assert isinstance(record, RecordDigest) and (record.version, record.state) == (3, RIGHT)


def test_once_all_have_voted_neither_side_of_a_tie_is_the_version():
    statuses = [
        SimpleNamespace(version=3, replicas=2, active=2, blank=0, votes={state: 2})
        for state in (WRONG, RIGHT)
    ]
    vote = Vote(3, lost_after_s=5.0)
    assert vote.count(statuses, 0, 0.1, 0.0) == 0 and vote.disputed
