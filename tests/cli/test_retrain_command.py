"""`headrace retrain` says what became of the run, though its order is called off as the takeover lands."""

from contextlib import nullcontext
from importlib import import_module
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from headrace.core.errors import HeadraceError
from headrace.core.messages import Answer
from headrace.core.records import Phase, Retraining, RetrainRequest

command = import_module("headrace.client.retrain")


def retrain(monkeypatch, failure, lands):
    """Another new trainer's offer stands from 1 s to 100 s, by a clock that only sleeping moves."""
    slept = []

    def ask(*_):
        commit = SimpleNamespace(retraining=Retraining(RetrainRequest(1, "latest"), 7))
        pointer = SimpleNamespace(
            phase=Phase.RUNNING, commit=commit, retrains=int(lands and sum(slept) > 100)
        )
        return Answer(pointer, {"waiting_for": "trainer-0"}, is_retraining=1 < sum(slept) <= 100)

    monkeypatch.setattr(command, "time", SimpleNamespace(sleep=slept.append, monotonic=lambda: sum(slept)))
    monkeypatch.setattr(command, "Run", Mock())
    monkeypatch.setattr(command, "has_launcher", lambda _: True)
    monkeypatch.setattr(command, "withdraw_orphan", lambda *_: False)
    monkeypatch.setattr(command, "order_training", lambda *_: nullcontext(SimpleNamespace(failure=failure)))
    monkeypatch.setattr(command, "_ask_leader", ask)
    return command.retrain()


@pytest.mark.parametrize(
    ("failure", "error"),
    [(lambda: "One was killed.", HeadraceError), (Mock(side_effect=KeyboardInterrupt), KeyboardInterrupt)],
)
def test_it_fails_only_once_no_takeover_can_come(failure, error, monkeypatch, capsys):
    assert retrain(monkeypatch, failure, lands=True) == 7
    assert "waiting for trainer-0" in capsys.readouterr().err
    with pytest.raises(error):
        retrain(monkeypatch, failure, lands=False)
