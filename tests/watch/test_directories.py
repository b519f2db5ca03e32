"""Run directories that are missing, empty, unfinished or damaged."""

import socket
from contextlib import ExitStack
from urllib.parse import urlsplit
from urllib.request import urlopen

import psutil
import pytest

import headrace
from headrace.core.settings.run import Run
from headrace.core.stored.records import Phase, SavedMetrics
from headrace.ledger import reading
from headrace.watch.overview import Watcher
from headrace.watch.prometheus import exposition
from headrace.watch.server import MOST_REQUESTS
from tests.ledger.book import Book, span
from tests.watch.rig import command, dashboard


@pytest.fixture
def directory(tmp_path):
    command("init", tmp_path, "--keepers=127.0.0.1:1")
    return tmp_path


@pytest.mark.parametrize("verb", ["status", "dashboard", "tensorboard"])
def test_a_missing_directory_gets_one_sentence(tmp_path, verb):
    result = command(verb, tmp_path / "nowhere")
    assert result.returncode == 2 and result.stderr.count("\n") == 1 and "check the path" in result.stderr


def test_a_run_that_has_not_begun_says_so(directory):
    assert command("status", directory).stdout.startswith(
        "Not started: no keeper is in charge at 127.0.0.1:1"
    )


def test_a_run_that_crashed_is_stale_and_has_no_figures_for_prometheus(directory):
    Book().update(span(0, 3)).commit().store(directory / "keeper-0", time=1.0)
    said = command("status", directory).stdout
    assert said.startswith("Out of touch: the run is unfinished") and "from version 1 or later" in said
    assert "STALE" in said
    text = exposition(headrace.overview(directory)).decode()
    assert "headrace_stale 1" in text and "headrace_version" not in text


def test_a_metrics_history_that_makes_no_sense_is_passed_over(directory):
    book = Book().add(SavedMetrics(b"junk")).update(span(0, 6)).commit().turn(Phase.CLOSED)
    book.store(directory / "keeper-0", time=1.0)
    assert headrace.overview(directory)["curves"]["training"] == [[1, 0.25]]


def test_log_state_that_make_no_sense_are_passed_over(directory, monkeypatch):
    monkeypatch.setattr(reading, "SMALL_BYTES", 0)
    book = Book().update(span(0, 6)).commit().add(SavedMetrics(b"", {"books/figures": b"junk"}))
    book.turn(Phase.CLOSED).store(directory / "keeper-0", time=1.0)
    status = headrace.status(directory)
    assert status["exact"] and status["samples"]["used"] == 6


def test_a_ledger_without_its_pointer_is_not_a_run_that_has_not_begun(directory):
    Book().store(directory / "keeper-0", time=1.0)
    (directory / "keeper-0" / "head.json").unlink()
    result = command("status", directory)
    assert result.returncode == 2 and "no keeper-N/head.json" in result.stderr


def test_a_terminal_that_is_not_utf_8_gets_the_words(directory, monkeypatch):
    Book().update(span(0, 3)).update(span(3, 6)).commit().turn(Phase.CLOSED).store(
        directory / "keeper-0", 1.0
    )
    monkeypatch.setenv("PYTHONIOENCODING", "ascii")
    result = command("status", directory)
    assert result.returncode == 0 and "6 used" in result.stdout


def test_strangers_who_hold_connections_open_cost_the_dashboard_little(directory):
    with dashboard(directory) as (server, url), ExitStack() as strangers:
        address = ("127.0.0.1", urlsplit(url).port)
        links = [strangers.enter_context(socket.create_connection(address)) for _ in range(4 * MOST_REQUESTS)]
        assert b"<title>Headrace" in urlopen(url).read()
        links[2 * MOST_REQUESTS].recv(1)  # returns once that one has been hung up on
        assert MOST_REQUESTS / 2 < psutil.Process(server.pid).num_threads() < 3 * MOST_REQUESTS


def test_samples_that_vanished_are_the_verdict(directory):
    Book().update(span(0, 4)).commit().turn(Phase.CLOSED).store(directory / "keeper-0", time=1.0)
    verdict = headrace.overview(directory)["verdict"]
    assert (verdict["level"], verdict["code"]) == ("critical", "unaccounted")
    assert "2 samples" in verdict["sentence"]


@pytest.mark.parametrize(("victim", "told"), [("segment/*", "no good copy"), ("head.json", "Cannot read")])
def test_damage_is_named_in_the_terminal_and_on_the_page(directory, page, victim, told):
    Book().turn(Phase.CLOSED).store(directory / "keeper-0", time=1.0)
    next((directory / "keeper-0").glob(victim)).write_bytes(b"garbage")
    result = command("status", directory)
    assert result.returncode == 2 and told in result.stderr and result.stderr.count("\n") == 1
    assert Watcher(Run.open(directory)).glance()["verdict"]["code"] == "unreadable"
    with dashboard(directory) as (_, url):
        page.goto(url)
        page.wait_for_selector(f"#verdict.critical >> text={told}")
        assert not page.is_visible("main")
