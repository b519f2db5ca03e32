"""What `stop` and `status` say to keepers that are slow, or change their leader."""

from types import SimpleNamespace

import pytest

import headrace
from headrace.client import client
from headrace.core.messages import Stop
from headrace.core.stored.records import CommitPointer, Phase
from headrace.launch.rundir import create_run
from headrace.transport.keepers import Replies


@pytest.fixture
def directory(tmp_path):
    create_run(tmp_path, {"run": {"keepers": ["127.0.0.1:1"]}})
    return tmp_path


def leader(term, phase=Phase.DRAINING, **status):
    return Replies(SimpleNamespace(pointer=CommitPointer(term=term, phase=phase), status=status), [0])


@pytest.mark.parametrize(
    ("pending", "is_repeated"), [([True, False], False), ([False, True], False), ([True, True], True)]
)
def test_a_waiting_stop_tells_a_new_leader_only_what_was_not_on_record(
    directory, monkeypatch, pending, is_repeated
):
    replies = [*(leader(1, stop_pending=each) for each in pending), leader(2), leader(2, Phase.CLOSED)]
    asked = []
    monkeypatch.setattr(client, "ask", lambda run, question, _: asked.append(question) or replies.pop(0))
    headrace.stop(directory, train_on_s=600)
    assert [isinstance(question, Stop) for question in asked] == [True, False, False, is_repeated]


def test_status_gives_a_silent_leader_more_time(directory, monkeypatch):
    def slowly(run, question, timeout_s):
        return leader(1, live=True) if timeout_s > 2 else Replies(None, [], silent=True)

    monkeypatch.setattr(client, "ask_own", slowly)
    monkeypatch.setattr(
        client.LiveLosses, "status_from", lambda _, run, replies, exact: replies.answer.status
    )
    assert headrace.status(directory)["live"]
