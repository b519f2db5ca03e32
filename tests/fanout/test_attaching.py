"""What a launcher refuses to attach, and what it leaves in the directories."""

import shutil
from contextlib import ExitStack
from types import SimpleNamespace

import pytest

import headrace
from headrace import HeadraceError, LocalRun
from headrace.core.settings.attachments import check_alike, note_ended_before, on_one_stream, wanting_samples
from headrace.core.settings.run import Run
from headrace.feeder.outlets import Outlets
from headrace.launch.attachment import Attachment, detach, forget_attachment, open_first, settings_like
from headrace.launch.rundir import create_run, free_keepers
from headrace.ring.layout import MOST_ATTACHED

SETTINGS = {"run": {"seed": 7}, "training": {"held_out_share": 0.1}, "staging": {"carry_over_dir": "mine"}}


def new_run(directory, settings):
    directory.mkdir()
    create_run(directory, settings)
    return Run.open(directory)


@pytest.fixture
def first(tmp_path):
    return new_run(tmp_path / "first", SETTINGS)


def test_a_new_run_has_the_first_ones_settings_and_keys_of_its_own(first, tmp_path):
    other = new_run(tmp_path / "other", settings_like(first, {"training": {"replay_share": 0.2}}))
    assert (other.config.run.seed, other.config.training.held_out_share) == (7, 0.1)
    assert (other.config.training.replay_share, other.config.staging.carry_over_dir) == (0.2, "")
    assert other.secret != first.secret and other.link_key != first.link_key
    assert on_one_stream(first.directory) == []
    Attachment(other, first)
    assert (
        on_one_stream(other.directory) == on_one_stream(first.directory) == [first.directory, other.directory]
    )


def test_other_draws_and_shared_secrets_are_refused(first, tmp_path, monkeypatch):
    with pytest.raises(HeadraceError, match=r"run\.seed, training\.held_out_share"):
        Attachment(new_run(tmp_path / "plain", {}), first)
    other = new_run(tmp_path / "other", settings_like(first, {}))
    shutil.copy(first.directory / "secret", other.directory)
    for run in first, Run.open(other.directory):
        with pytest.raises(HeadraceError, match="of its own"):
            Attachment(run, first)
    monkeypatch.setenv("HEADRACE_SECRET", "the same for every run")
    with pytest.raises(HeadraceError, match="Unset HEADRACE_SECRET"):
        open_first(first.directory)
    assert on_one_stream(first.directory) == []


def test_runs_are_limited_and_detach_clears_what_a_killed_launcher_left(first, tmp_path):
    with free_keepers(1) as keepers:
        settings = settings_like(first, {"run": {"keepers": keepers}})
        *others, last = (new_run(tmp_path / f"other-{n}", settings) for n in range(MOST_ATTACHED + 1))
        for other in others:
            Attachment(other, first).ask_for_samples(other)
        with pytest.raises(HeadraceError, match="headrace detach"):
            Attachment(last, first)
        with pytest.raises(HeadraceError, match=f"attach to {first.directory}"):
            open_first(others[0].directory)
        with pytest.raises(HeadraceError, match="attached to no run"):
            detach(last)
        assert detach(others[0]) is None
    assert len(wanting_samples(first.directory)) == MOST_ATTACHED - 1
    Attachment(last, first)


def test_runs_that_are_still_starting_have_their_places_and_deleted_ones_give_them_up(first, tmp_path):
    settings = settings_like(first, {})
    *others, last = (new_run(tmp_path / f"other-{n}", settings) for n in range(MOST_ATTACHED + 1))
    for other in others:
        Attachment(other, first)
    with pytest.raises(HeadraceError, match="headrace detach"):
        Attachment(last, first)
    assert len(wanting_samples(first.directory)) == MOST_ATTACHED
    for other in others[:2]:
        shutil.rmtree(other.directory)
    for run in new_run(others[0].directory, settings), last:
        Attachment(run, first)
    assert len(wanting_samples(first.directory)) == MOST_ATTACHED


def test_the_stream_has_failed_once_another_run_is_in_the_first_ones_directory(first, tmp_path):
    attachment = Attachment(new_run(tmp_path / "other", settings_like(first, {})), first)
    shutil.rmtree(first.directory)
    assert attachment.ending() is None
    new_run(first.directory, SETTINGS)
    assert "holds another run" in attachment.ending().failure


def test_a_run_that_is_given_its_own_simulation_is_no_longer_fed_by_the_first(first, tmp_path):
    with free_keepers(1) as keepers:
        other = new_run(tmp_path / "other", settings_like(first, {"run": {"keepers": keepers}}))
        Attachment(other, first).ask_for_samples(other)  # and its launcher is killed
        with ExitStack() as exits:
            LocalRun(other.directory, simulation=["true"])._prepare(exits)
    assert not wanting_samples(first.directory) and on_one_stream(other.directory) == []


def attach_and_copy(first, name):
    other = new_run(first.directory.parent / "other", settings_like(first, {}))
    note_ended_before(other.directory, {})  # so that no keeper is asked
    Attachment(other, first).ask_for_samples(other)
    top = first.directory.parent
    return other, Run.open(shutil.copytree(top / name, top / "copy", symlinks=True))


def fed_by(run):
    return [each.directory for each in Outlets._look(SimpleNamespace(_run=run), set())[1].values()]


def test_a_copy_of_the_first_run_has_none_attached(first):
    other, copy = attach_and_copy(first, "first")
    assert fed_by(first) == [other.directory] and fed_by(copy) == on_one_stream(copy.directory) == []


def test_a_copy_of_an_attached_run_leaves_that_attached(first):
    other, copy = attach_and_copy(first, "other")
    assert on_one_stream(copy.directory) == []
    forget_attachment(copy)
    with pytest.raises(HeadraceError, match=f"headrace detach {other.directory}"):
        Attachment(copy, first)
    assert fed_by(first) == [other.directory]


@pytest.mark.parametrize("encrypted", ["first", "other"])
def test_runs_on_one_stream_protect_its_samples_alike(tmp_path, encrypted):
    for name in "first", "other":
        (tmp_path / name).mkdir()
        create_run(tmp_path / name, {"run": {"tls": "all"}} if name == encrypted else {})
    with pytest.raises(headrace.HeadraceError, match=r"must agree on run\.tls"):
        check_alike(Run.open(tmp_path / "first"), Run.open(tmp_path / "other"))
