"""Run directories that are missing, empty, unfinished or damaged."""

import pytest

import headrace
from headrace.core.records import Phase, Remembered
from headrace.watch.metrics import exposition
from headrace.watch.overview import Watcher
from headrace.wire.run import Run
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


def test_a_chronicle_that_makes_no_sense_is_passed_over(directory):
    book = Book().add(Remembered(b"junk")).update(span(0, 6)).commit().turn(Phase.CLOSED)
    book.store(directory / "keeper-0", time=1.0)
    assert headrace.overview(directory)["curves"]["training"] == [[1, 0.25]]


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
