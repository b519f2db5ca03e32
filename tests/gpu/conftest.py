import pytest
import torch

from headrace.trainer.cuda import fast, held_state
from headrace.trainer.cuda.gpu import Gpu

pytest.register_assert_rewrite("tests.system.rig")

from tests.system.rig import Rig  # noqa: E402


@pytest.fixture(params=["0", "1"], ids=["plain", "fast"])
def either_way(request, monkeypatch):
    monkeypatch.setenv(fast.VARIABLE, request.param)


@pytest.fixture
def gpu():
    if not torch.cuda.is_available():
        pytest.skip("PyTorch finds no CUDA GPU here")
    return torch.device("cuda", 0)


@pytest.fixture(params=["cpu", "cuda"])
def device(request):
    """The code for GPUs is mostly plain PyTorch, so a CPU can run it too."""
    return request.getfixturevalue("gpu") if request.param == "cuda" else torch.device("cpu")


@pytest.fixture
def as_a_gpu(device, monkeypatch):
    """Replicas take a GPU's ways on this device. On a CPU nothing is then pinned, and no copy is late."""
    monkeypatch.setattr("headrace.trainer.state.replica.device_of", lambda _: Gpu(device))
    if device.type == "cpu":
        monkeypatch.setattr(fast, "is_on_a_gpu", lambda _: True)
        monkeypatch.setattr(held_state, "free_bytes", lambda _: 1 << 40)
    return device


@pytest.fixture
def rig(tmp_path):
    return Rig(tmp_path)
