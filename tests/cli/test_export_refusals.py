"""What an export cannot write, it says in a sentence."""

import resource
import signal

import pytest
import torch

from headrace import HeadraceError
from headrace.cli.weights import write_weights


@pytest.mark.parametrize("value", [torch.ones(2, dtype=torch.complex128), torch.eye(2).to_sparse()])
def test_what_safetensors_cannot_hold_is_sent_to_a_pt_file(tmp_path, value):
    with pytest.raises(HeadraceError, match=r"cannot hold 'odd'.*export to a \.pt file"):
        write_weights({"plain": torch.ones(2), "odd": value}, tmp_path / "model.safetensors")
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("room", [100, 900, 100_000])
def test_a_full_disk_is_named_and_the_earlier_file_stays(tmp_path, room):
    (path := tmp_path / "model.pt").write_bytes(b"earlier")
    limits, handler = resource.getrlimit(resource.RLIMIT_FSIZE), signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    with pytest.raises(HeadraceError, match=r"Cannot write .*File too large"):
        try:
            resource.setrlimit(resource.RLIMIT_FSIZE, (room, limits[1]))
            write_weights({"weight": torch.ones(100_000)}, path)
        finally:
            resource.setrlimit(resource.RLIMIT_FSIZE, limits)
            signal.signal(signal.SIGXFSZ, handler)
    assert [each.read_bytes() for each in tmp_path.iterdir()] == [b"earlier"]
