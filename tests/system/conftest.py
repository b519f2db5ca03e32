import pytest

pytest.register_assert_rewrite("tests.system.rig")

from tests.system.rig import Rig  # noqa: E402


@pytest.fixture
def rig(tmp_path):
    return Rig(tmp_path)
