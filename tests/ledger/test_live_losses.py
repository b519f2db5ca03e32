"""A live run's status takes what was lost from a small ledger, and otherwise says that it is unknown."""

from types import SimpleNamespace

import pytest

from headrace.core.messages import Answer
from headrace.core.settings.run import Run
from headrace.core.stored.records import Lost
from headrace.launch.rundir import create_run
from headrace.ledger import live_losses
from headrace.transport.keepers import Replies
from tests.ledger.book import STAGER, Book, span


@pytest.fixture
def ask(tmp_path):
    create_run(tmp_path, {})
    run, book = Run.open(tmp_path), Book().update(span(0, 2)).add(Lost(STAGER))
    book.store(run.keeper_directory(0))
    losses = live_losses.LiveLosses()

    def ask(lost_processes=1, exact=False, whole=False):
        status = {"samples": {"dropped": {"keep_rate": 4, "lost": None}}, "lost_processes": lost_processes}
        seen = losses.status_from(run, Replies(Answer(book.pointer(), status), [0]), exact)
        return seen if whole else seen["samples"]["dropped"]

    return ask


def test_a_small_ledger_gives_the_count_once_it_knows_of_every_loss(ask):
    assert ask() == {"keep_rate": 4, "lost": 4}
    assert ask(lost_processes=2) == {"keep_rate": 4, "lost": None}


def test_a_large_one_is_read_only_on_request(ask, monkeypatch):
    monkeypatch.setattr(live_losses, "is_small", lambda source: False)
    assert (ask()["lost"], ask(exact=True)["lost"]) == (None, 4)


def test_a_reading_that_is_used_again_says_how_old_it_is(ask, monkeypatch):
    now, is_small = [0.0], live_losses.is_small

    def slowly(source):
        now[0] += 2
        return is_small(source)

    monkeypatch.setattr(live_losses, "time", SimpleNamespace(monotonic=lambda: now[0]))
    monkeypatch.setattr(live_losses, "is_small", slowly)
    ages = []
    for now[0] in (0, 15, 30):
        ages.append(ask(whole=True)["losses_age_s"])
    assert ages == [2, 15, 2]
