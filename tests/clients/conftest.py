import pytest

from tests.clients.build import installed
from tests.producer.conftest import make_world, world

__all__ = ["make_world", "world"]


@pytest.fixture
def client():
    return "c"


@pytest.fixture
def clients(tmp_path_factory):
    return installed(tmp_path_factory)
