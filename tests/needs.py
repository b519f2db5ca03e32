"""For tests of what an older PyTorch lacks. The rest must pass on the oldest that pyproject.toml allows."""

import pytest
import torch


def needs_pytorch(release, why):
    if torch.__version__ < release:
        pytest.skip(f"{why} needs PyTorch {release}")
