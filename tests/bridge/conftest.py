import pytest

pytest.register_assert_rewrite("tests.bridge.rig", "tests.system.rig")

from tests.bridge.rig import Rig  # noqa: E402


@pytest.fixture
def rig(tmp_path):
    with Rig(tmp_path) as rig:
        yield rig
