"""2041. With no `step`, a restarted bridge that has a stream to itself does not count the earlier streams.

Promise: a sample's step is its number among all that the writer has written.

What happens: a writer opens a stream for each of two bridges, twice. The second bridge is killed in between, and its
successor calls step 1 step 0. The control kills none.

Cause: only the first bridge notes the count (bridge/writer_news.py), and only of its own streams.
"""

import json
import os
import shlex
import subprocess
import sys

import _rig

sys.path.insert(0, os.getcwd())

WRITER = """
import json, os, sys, time
sys.modules["torch"] = None
import adios2, numpy as np
library = adios2.Adios()
for phase, bridge in np.ndindex(2, 2):
    while phase and not os.path.exists(f"{sys.argv[1]}.go"):
        time.sleep(0.05)
    io = library.declare_io(f"{phase} {bridge}")
    io.set_engine("SST")
    io.set_parameters(json.loads(sys.argv[2]))
    with adios2.Stream(io, f"{sys.argv[1]}{bridge}", "w") as stream:
        stream.begin_step()
        stream.write("u", np.ones((1, 2)), [1, 2], [0, 0], [1, 2])
        stream.end_step()
"""


def check(tmp):
    from tests.bridge.rig import LOOPBACK, Rig
    from tests.producer.rig import World

    with Rig(tmp) as rig:
        world = World(tmp)
        world.feeder()
        writer = shlex.join([sys.executable, "-c", WRITER, str(tmp / "stream"), json.dumps(LOOPBACK)])
        command = [*rig.bridge("[kinds.k]", "stream{rank}"), "--writer", writer, "--run", tmp, "--node=node"]
        _, second = (subprocess.Popen([*command, f"--rank={rank}"]) for rank in range(2))
        world.until(lambda: world.keeper.counts["staged"] == 2 and not (tmp / "stream1.sst").exists())
        if not _rig.IS_CONTROL:
            second.kill()
            subprocess.Popen([*command, "--rank=1"])  # it ends with the namespace, at the latest
        (tmp / "stream.go").touch()
        world.until(lambda: world.keeper.counts["staged"] == 4)
        world.close()
    puts = [block.span.put for stager in world.stagers for block, _ in stager.blocks]
    steps = sorted(put.step for put in puts if put.rank)
    return int(steps != [0, 1]), f"the second bridge's steps are {steps}"


_rig.main(check)
