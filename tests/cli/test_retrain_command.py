"""`headrace retrain` says what became of the run, though its order is called off as the takeover lands."""

import re
from contextlib import nullcontext
from importlib import import_module
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from headrace.client.training_order import refuse_called_off
from headrace.core.errors import HeadraceError
from headrace.core.messages import Answer
from headrace.core.settings.retraining import requested
from headrace.core.settings.run import Run
from headrace.core.stored.records import Phase, Retraining, RetrainRequest
from headrace.launch.rundir import create_run

command = import_module("headrace.client.retrain")


def retrain(monkeypatch, failure, lands, landed=1):
    """Another new trainer's offer stands from 1 s to 100 s, by a clock that only sleeping moves."""
    slept = []

    def ask(*_):
        commit = SimpleNamespace(retraining=Retraining(RetrainRequest(1, "latest", landed), 7))
        pointer = SimpleNamespace(
            phase=Phase.RUNNING, commit=commit, retrains=int(lands and sum(slept) > 100)
        )
        return Answer(pointer, {"waiting_for": "trainer-0"}, is_retraining=1 < sum(slept) <= 100)

    monkeypatch.setattr(command, "time", SimpleNamespace(sleep=slept.append, monotonic=lambda: sum(slept)))
    monkeypatch.setattr(command, "MOST_IDS", 2)
    monkeypatch.setattr(command, "note_called_off", Mock())
    monkeypatch.setattr(command, "Run", Mock())
    monkeypatch.setattr(command, "refuse_successor", Mock())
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


def test_with_no_launcher_an_interruption_is_told_to_the_leader_and_left_on_disk(
    tmp_path, monkeypatch, capsys
):
    def ask(_, question):
        questions.append(question)
        if len(questions) == 2:
            raise KeyboardInterrupt
        return Answer(SimpleNamespace(phase=Phase.RUNNING, commit=None, retrains=0), {})

    questions = []
    create_run(tmp_path, {"run": {"keepers": ["127.0.0.1:1"]}})
    monkeypatch.setattr(command, "_ask_leader", ask)
    monkeypatch.setattr(command, "CALL_OFF_S", 0)
    with pytest.raises(KeyboardInterrupt):
        command.retrain(tmp_path, source="scratch")
    monkeypatch.setenv(*re.search(r"(HEADRACE_RETRAIN)=(\S+)", capsys.readouterr().err).groups())
    assert questions[-1].call_off == requested()[0].id > 0
    with pytest.raises(HeadraceError, match="called off"):
        refuse_called_off(Run.open(tmp_path))


def test_another_commands_takeover_from_the_same_source_is_not_its_own(monkeypatch):
    with pytest.raises(HeadraceError, match="Another retrain came first"):
        retrain(monkeypatch, lambda: "", lands=True, landed=2)


def test_latest_is_that_of_the_takeover_though_there_is_no_commit_yet():
    request, _ = command._request(SimpleNamespace(retrains=0, commit=None), "latest", "")
    assert request.source == "latest"
