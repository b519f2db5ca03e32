"""A feeder takes the claims of the runs that lag, ring by ring."""

from types import SimpleNamespace
from unittest.mock import Mock

from headrace.core.settings.run import Run
from headrace.feeder import outlets
from headrace.launch.rundir import create_run


def test_a_ring_may_go_as_its_last_laggard_gives_way(tmp_path, monkeypatch):
    create_run(tmp_path, {})
    first, emptied = Mock(), []
    every = outlets.Outlets(SimpleNamespace(now=lambda: 0.0), Run.open(tmp_path), "node", "127.0.0.1", first)
    for rank in range(3):
        first.attach.return_value = Mock()
        source = every.attach(Mock(), lambda rank=rank: emptied.append(rank))
        shared = every._rings[source]
        shared.claims = Mock(shared=shared, held_bytes=0)
    monkeypatch.setattr(outlets, "share_out", lambda claims, *_: every._note_done(claims.shared, first))
    every._share_out()
    assert emptied == [0, 1, 2] and not every._rings
