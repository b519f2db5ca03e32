import pytest
import torch

pytest.register_assert_rewrite("tests.system.rig")

from tests.system.rig import Rig  # noqa: E402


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
def rig(tmp_path):
    return Rig(tmp_path)
