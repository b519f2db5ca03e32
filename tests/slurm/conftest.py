import pytest

pytest.register_assert_rewrite("tests.system.rig", "tests.slurm.site")

from tests.slurm.site import Site, why_not  # noqa: E402


@pytest.fixture
def site(tmp_path):
    if reason := why_not():
        pytest.skip(reason)
    made = Site(tmp_path / "site")
    yield made
    made.close()
