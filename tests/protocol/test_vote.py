"""Which state a version is, when its replicas disagree."""

from random import Random
from types import SimpleNamespace

from headrace.core.config import Config
from headrace.core.records import CommitPointer, Decision
from headrace.protocol.commit_log_events import RecordDigest
from headrace.protocol.coordinator import Coordinator
from headrace.protocol.effects import RecordState
from headrace.protocol.log_state import LogState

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
