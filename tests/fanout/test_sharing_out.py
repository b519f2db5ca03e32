"""A feeder takes the claims of the runs that lag, ring by ring."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from headrace.core.settings.config import MB
from headrace.core.settings.run import Run
from headrace.feeder import outlets
from headrace.launch.rundir import create_run


def test_a_ring_may_go_as_its_last_laggard_gives_way(tmp_path, monkeypatch):
    create_run(tmp_path, {})
    first, emptied = Mock(ring_memory_bytes=0), []
    every = outlets.Outlets(SimpleNamespace(now=lambda: 0.0), Run.open(tmp_path), "node", "127.0.0.1", first)
    for rank in range(3):
        first.attach.return_value = Mock(hung_up=False, reader=Mock(room_bytes=0, touched_bytes=0))
        source = every.attach(Mock(), lambda rank=rank: emptied.append(rank))
        shared = every._rings[source]
        shared.claims = Mock(shared=shared, held_bytes=0)
    monkeypatch.setattr(outlets, "share_out", lambda claims, *_: every._note_done(claims.shared, first))
    every._share_out()
    assert sorted(emptied) == [0, 1, 2] and not every._rings


@pytest.mark.parametrize(
    ("memory_mb", "left", "taken", "copies_mb"),
    [(200, 10, 0, 8), (48, 10, 6, 8), (12, 10, 10, 2), (8000, outlets.MOST_KEPT_RINGS + 3, 3, 8)],
)
def test_a_laggard_may_use_only_the_memory_that_running_ranks_leave(
    tmp_path, monkeypatch, memory_mb, left, taken, copies_mb
):
    """One rank runs, in a ring of 8 MB. Each that has gone has left 5 MB, and the oldest go first."""
    create_run(tmp_path, {})
    first, calls = Mock(ring_memory_bytes=memory_mb * MB), {}
    every = outlets.Outlets(SimpleNamespace(now=lambda: 0.0), Run.open(tmp_path), "node", "127.0.0.1", first)
    for rank in range(left + 1):
        reader = Mock(room_bytes=8 * MB, touched_bytes=8 * MB)
        first.attach.return_value = Mock(hung_up=rank < left, reader=reader)
        every._rings[every.attach(reader, Mock())].claims = Mock(rank=rank, held_bytes=5 * MB)
    monkeypatch.setattr(outlets, "share_out", lambda claims, _, __, *rest: calls.update({claims.rank: rest}))
    every._share_out()
    assert calls == dict.fromkeys(range(taken), (True,)) | {left: (False, copies_mb * MB)}
