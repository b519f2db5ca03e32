"""Two runs that were written by hand, with one secret and no id, stay apart."""

from contextlib import closing

import numpy as np
import pytest

from headrace import HeadraceError
from headrace.core.settings.run import Run, check_settled
from tests.producer.rig import World


@pytest.mark.parametrize("client", ["python", "c"])
def test_a_rank_never_puts_into_the_other_runs_feeder(world, tmp_path):
    (directory := tmp_path / "other").mkdir()
    (directory / "secret").hardlink_to(world.directory / "secret")
    with closing(World(directory, library=world.library)) as other:
        world.feeder()
        ranks = other.producer(rank=1), world.producer(rank=0)
        theirs, ours = (rank.put(0, x=np.ones(3)) for rank in ranks)
        world.until(lambda: ours.staged)
        assert not world.delivered(theirs)
        other.feeder()
        other.until(lambda: theirs.staged)
        assert len(world.delivered(ours)) == len(other.delivered(theirs)) == 3


def test_they_cannot_save_their_samples_in_one_folder(make_world):
    world = make_world("[staging]\ncarry_over_dir = '../samples'")
    with pytest.raises(HeadraceError, match=r"set run\.id"):
        check_settled(Run.open(world.directory))
