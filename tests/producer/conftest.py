import pytest

from tests.clients.build import installed
from tests.producer.rig import World


@pytest.fixture
def client():
    """Which library the ranks use. Tests that are marked `each_client` override it."""
    return "python"


@pytest.fixture
def make_world(tmp_path, tmp_path_factory, client):
    worlds = []
    library = installed(tmp_path_factory).library if client == "c" else None

    def make(*args, **kwargs):
        worlds.append(World(tmp_path, *args, library=library, **kwargs))
        return worlds[-1]

    yield make
    for world in worlds:
        world.close()


@pytest.fixture
def world(make_world):
    return make_world()
