import pytest

from tests.producer.rig import World


@pytest.fixture
def make_world(tmp_path):
    worlds = []

    def make(*args, **kwargs):
        worlds.append(World(tmp_path, *args, **kwargs))
        return worlds[-1]

    yield make
    for world in worlds:
        world.close()


@pytest.fixture
def world(make_world):
    return make_world()
