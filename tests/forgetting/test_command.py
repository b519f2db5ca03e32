"""What `headrace forget` says of the weights, and which records it takes, on ledgers written by hand."""

import re

import pytest

import headrace
from headrace.client.prune import spare_files
from headrace.core.attempts import RankAttempt
from headrace.core.samples import PutId
from headrace.core.settings.run import Run
from headrace.core.stored.forgetting import Recanted
from headrace.core.stored.records import Dropped, Offered, Phase, RankOpened, Reason
from headrace.launch.rundir import create_run, free_keepers
from headrace.ledger.source import noted_orders
from headrace.ring.lost_calls import leave_calls
from tests.ledger.book import FEEDER, PUT, SEED, Book, span


def stored(directory, book, keepers=1):
    with free_keepers(keepers) as addresses:
        create_run(directory, {"run": {"keepers": addresses, "seed": SEED, "id": 0}})
    book.store(Run.open(directory).keeper_directory(0))


def trained():
    """Version 1 has PUT, of step 5. Step 8 was put too, and none of it was kept."""
    later = PutId(0, 7, 8, "tiles", 1)
    book = Book().write(
        FEEDER, RankOpened(0, 7), Offered(later, 1, 0.0, 0.0), Dropped(span(0, 1, later), Reason.KEEP_RATE)
    )
    return book.update(span(0, 6))


@pytest.mark.parametrize(
    ("is_closed", "format", "step", "due"),
    [
        (True, 8, PUT.step, (1, True)),
        (False, 8, PUT.step, (1, False)),  # a trainer may still have that version
        (True, 8, 8, (None, True)),
        (False, 8, 8, (None, True)),
        (True, 7, 8, (1, False)),  # it may have been a target
    ],
)
def test_it_says_unknown_where_the_ledger_cannot_tell(tmp_path, is_closed, format, step, due):
    stored(tmp_path, trained().commit().turn(Phase.CLOSED) if is_closed else trained())
    path = tmp_path / "run.toml"
    path.write_text(re.sub(r"(?m)^format = \d+", f"format = {format}", path.read_text()))
    done = headrace.forget(tmp_path, step, step)
    assert (done.first_use, done.is_known) == due and (done.retrain_from is None) == (done.first_use is None)


def test_it_reads_a_close_that_only_one_keeper_here_has(tmp_path):
    stored(tmp_path, trained().commit().turn(Phase.CLOSED), keepers=3)
    with pytest.raises(headrace.HeadraceError, match="--close 1"):
        headrace.forget(tmp_path, 5, 5)
    assert headrace.forget(tmp_path, 5, 5, close=1).first_use == 1
    with pytest.raises(headrace.HeadraceError, match=r"copy their latest directories here\.$"):
        spare_files([Run.open(tmp_path)])


def test_a_new_run_takes_no_order_that_an_earlier_one_left_at_its_path(tmp_path):
    stored(tmp_path, trained())
    headrace.forget(tmp_path, 5, 5)
    leave_calls(Run.open(tmp_path), "node", [Recanted(0, 1, 2, 3, 4, RankAttempt(9))])
    assert len(noted_orders(tmp_path)) == 2
    for name in "run.toml", "secret":
        (tmp_path / name).unlink()
    create_run(tmp_path, {})
    assert noted_orders(tmp_path) == []
