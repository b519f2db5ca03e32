"""Another run may answer at a closed run's addresses, with its id and secret."""

import os
from unittest.mock import MagicMock

import pytest
from msgspec.structs import replace

import headrace
from headrace.core.messages import Answer, Standing
from headrace.core.settings.run import Run
from headrace.core.stored.records import CommitPointer, Phase, TermStart
from headrace.follower import service
from headrace.launch.rundir import create_run
from headrace.ledger import source
from headrace.protocol.log.log_state import LogState
from headrace.storage.sample_files import Folder
from headrace.trainer import saved_samples
from headrace.transport.keepers import Replies
from tests.ledger.book import Book


@pytest.fixture
def closed(tmp_path):
    create_run(tmp_path, {"run": {"keepers": ["127.0.0.1:1"]}})
    Book().store(tmp_path / "keeper-0")
    own = replace(Book().pointer(0.0), phase=Phase.CLOSED, closes=1)
    (tmp_path / "keeper-0/head.json").write_bytes(own.to_json())
    return Run.open(tmp_path)


RESUMED = Book().pointer(0.0).identity  # the founding that a run with none gets
TERM, OTHER_TERM = TermStart(7, -1, 0), TermStart(8, -1, 0)


def answer_with(monkeypatch, closes, founding=RESUMED, **more):
    answer = Answer(pointer=CommitPointer(serial=999, closes=closes, founding=founding, **more), status={})
    monkeypatch.setattr(source, "ask", lambda *_: Replies(answer, [0]))


@pytest.mark.parametrize(("closes", "is_resumed"), [(0, False), (1, True)])
def test_a_leader_is_believed_only_if_it_has_the_close_on_disk(closed, monkeypatch, closes, is_resumed):
    answer_with(monkeypatch, closes)
    assert (source.Source.with_records(closed).pointer.serial == 999) == is_resumed


@pytest.mark.parametrize("phase", [Phase.CLOSED, Phase.RUNNING])
@pytest.mark.parametrize(
    ("own", "live", "is_one_run"),
    [(5, 5, True), (5, 6, False), (0, RESUMED, True), (0, 1, False), (0, 6, False)],
)
def test_nor_if_it_has_another_founding(closed, monkeypatch, phase, own, live, is_one_run):
    head = replace(Book().pointer(0.0), phase=phase, closes=1, founding=own)
    (closed.keeper_directory(0) / "head.json").write_bytes(head.to_json())
    answer_with(monkeypatch, closes=3, founding=live)
    assert (source.Source.with_records(closed).pointer.serial == 999) == is_one_run


@pytest.mark.parametrize(("terms", "is_one_run"), [((TERM, OTHER_TERM), True), ((OTHER_TERM,), False)])
def test_runs_to_which_an_earlier_release_gave_one_founding_go_by_their_terms(
    closed, monkeypatch, terms, is_one_run
):
    head = replace(Book().pointer(0.0), phase=Phase.CLOSED, closes=1, founding=1, terms=(TERM,))
    (closed.keeper_directory(0) / "head.json").write_bytes(head.to_json())
    answer_with(monkeypatch, closes=3, founding=1, terms=terms)
    assert source.has_successor(closed) is not is_one_run


def test_no_order_for_a_closed_run_reaches_its_successor(closed, monkeypatch):
    answer_with(monkeypatch, closes=0)
    assert (
        headrace.status(closed.directory)["phase"] == headrace.overview(closed.directory)["phase"] == "closed"
    )
    for order in headrace.stop, headrace.retrain:
        with pytest.raises(headrace.HeadraceError, match="give that one's directory"):
            order(closed.directory)


def test_a_closed_copys_saved_samples_go_by_its_own_record(closed, monkeypatch):
    answer_with(monkeypatch, closes=1)
    read = []
    monkeypatch.setattr(
        saved_samples, "read_log_state", lambda source: read.append(source.pointer.phase) or LogState()
    )
    saved_samples._files(closed, Folder(closed))
    assert read == [Phase.CLOSED]


def test_a_disk_that_hangs_does_not_keep_the_leaders_answer_back(closed, monkeypatch):
    answer_with(monkeypatch, closes=1)
    monkeypatch.setattr(source, "DISK_S", 0.01)
    (head := closed.keeper_directory(0) / "head.json").unlink()
    os.mkfifo(head)
    source.refuse_successor(closed)
    assert source.await_keepers(closed).answer
    head.write_text("")


def test_a_follower_goes_by_the_disk_and_does_not_testify_of_it_to_the_successor(closed, monkeypatch):
    answer_with(monkeypatch, closes=1, founding=6)
    asked = []
    monkeypatch.setattr(service, "ask", lambda *given: asked.append(given) or source.ask(*given))
    follower = MagicMock(_run=closed, _scorer=0, _unserved_s=0, _has_successor=False)
    follower._member.standing = follower._delivery.standing = Standing()
    follower._delivery.version = -1
    for _ in range(2):
        service.FollowerService._find(follower, 0)
        assert follower._read_records.call_args.args[0].pointer.phase is Phase.CLOSED
    assert len(asked) == 1
