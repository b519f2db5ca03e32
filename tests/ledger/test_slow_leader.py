"""Commands that wait for a leader, on a clock of the test's own."""

from types import SimpleNamespace

import pytest

from headrace import HeadraceError
from headrace.client import client, retrain
from headrace.core.messages import Answer
from headrace.core.settings.run import create_secret
from headrace.core.stored.records import Phase
from headrace.transport.keepers import Replies
from tests.ledger.book import Book


def leader_that_takes(seconds, monkeypatch):
    """It answers that the run has closed. Returns the waits, as they are made."""
    waits, pointer = [], Book().turn(Phase.CLOSED).pointer()

    def ask(run, question, timeout_s):
        waits.append(min(seconds, timeout_s))
        return Replies(Answer(pointer, {}), [0]) if seconds <= timeout_s else Replies(None, [], silent=True)

    for module in (client, retrain):
        monkeypatch.setattr(module, "ask", ask)
        monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=lambda: sum(waits), sleep=waits.append))
    return waits


@pytest.fixture
def directory(tmp_path):
    (tmp_path / "run.toml").write_text("")
    create_secret(tmp_path)
    return tmp_path


@pytest.mark.parametrize("seconds", [0.5, 1.5, 4.9])
def test_stop_hears_a_slow_leader(directory, monkeypatch, seconds):
    waits = leader_that_takes(seconds, monkeypatch)
    client.stop(directory)
    assert waits[-1] == seconds


@pytest.mark.parametrize("seconds", [0.5, 1.5, 4.9])
def test_retrain_hears_a_slow_leader(directory, monkeypatch, seconds):
    leader_that_takes(seconds, monkeypatch)
    with pytest.raises(HeadraceError, match="The run has closed"):
        retrain.retrain(directory)


@pytest.mark.parametrize("command", [client.stop, retrain.retrain])
def test_a_frozen_leader_is_asked_again_soon_and_given_up_in_the_end(directory, monkeypatch, command):
    waits = leader_that_takes(float("inf"), monkeypatch)
    with pytest.raises(HeadraceError, match="is in charge"):
        command(directory)
    assert max(waits[:5]) == client.REPLY_S and client.GIVE_UP_S < sum(waits) < 2 * client.GIVE_UP_S
