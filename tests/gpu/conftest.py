import os

import pytest
import torch

from headrace.trainer.cuda import fast

pytest.register_assert_rewrite("tests.system.rig")

from tests.system.rig import Rig  # noqa: E402


@pytest.fixture(autouse=True)
def fast_ways(monkeypatch):
    """All of them, unless whoever runs the tests has chosen."""
    monkeypatch.setenv(fast.VARIABLE, os.environ.get(fast.VARIABLE, "1"))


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
