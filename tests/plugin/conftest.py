import pytest

pytest.register_assert_rewrite(
    "tests.plugin.rig", "tests.bridge.rig", "tests.system.rig", "tests.spanning.others", "tests.puts.play"
)

from tests.plugin.rig import Rig, build  # noqa: E402


@pytest.fixture
def rig(tmp_path, tmp_path_factory):
    with Rig(tmp_path, build(tmp_path_factory)) as rig:
        yield rig
