"""N107. Ranks in containers of their own each take the whole node's allowance of memory.

Promise (docs/configuration.md): `simulation.memory_mb` bounds what Headrace takes on a simulation node.

What happens: with `memory_mb = 128` and no feeder yet, four ranks, each with a /proc of its own, keep about twice
that in their rings. In the control they share one /proc.

Cause: with no launcher's variable, a rank counts the others by their rings in /proc (producer/share.py).
"""

import contextlib
import os
import subprocess

from _rig import CONTROL, init, main, python

from headrace.transport.machine import RANKS_VARIABLES

RANK = """
import sys
import numpy as np, headrace

with headrace.Producer(sys.argv[1], rank=int(sys.argv[2])) as out:
    print(sum(out.put(step, x=np.ones((4, 1 << 20), "u1")).kept for step in range(20)), flush=True)
    sys.stdin.read()
"""


def check(top):
    init(run := top / "run")
    settings = run / "run.toml"
    settings.write_text(settings.read_text().replace("\n[simulation]\n", "\n[simulation]\nmemory_mb = 128\n"))
    for name in RANKS_VARIABLES:
        os.environ.pop(name, None)
    container, kept_mb = [] if CONTROL else ["unshare", "--pid", "--fork", "--mount-proc"], []
    with contextlib.ExitStack() as ranks:
        for number in range(4):
            argv = [*container, *python(top, "rank.py", RANK, run, number)]
            rank = ranks.enter_context(subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
            kept_mb.append(int(rank.stdout.readline()))
    return sum(kept_mb) > 128, f"the rings hold {kept_mb} MB, on a node that allows 128"


main(check)
