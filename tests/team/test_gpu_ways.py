"""A team whose boxes take the GPU's way, on the CPU's stand-in for one.

With `HEADRACE_TEAM_STAND_IN=1`, all of this folder's teams take it.
"""

from tests.gpu.stand_in import take_the_gpus_ways
from tests.team import loop
from tests.team.mixes import HIDDEN, Mix
from tests.team.rig import Rig


def train(script):
    take_the_gpus_ways()
    loop.train(script)


def test_it_trains_as_plain_pytorch_does_though_each_trainers_copies_end_at_other_times(tmp_path):
    rig = Rig(tmp_path, Mix(hidden=200 * HIDDEN))
    with rig.running():
        (team := rig.start("fsdp2", train)).trains(8)
        rig.finish(team)
    rig.check_against_plain_pytorch()
