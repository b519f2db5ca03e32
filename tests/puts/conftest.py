import pytest

pytest.register_assert_rewrite("tests.puts.play")

from tests.clients.build import installed  # noqa: E402


@pytest.fixture
def clients(tmp_path_factory, monkeypatch):
    monkeypatch.setenv("HEADRACE_START", "1")
    return installed(tmp_path_factory)
