"""3042. A plugin's rank in a forked child of `multiprocessing` exits with 0, and is recorded as having died.

Promise: "The ledger says `finished` if the exit status is 0". The control writes in the parent.

Cause: the plugin closes in an exit handler (clients/adios2/process.cpp), and such a child ends by `os._exit`.
"""

import _rig

import headrace

WRITER = f"""{_rig.OPENING}
import multiprocessing
def simulate():
    with adios2.Stream(io, "out.bp", "w") as stream:
        stream.write("a", np.ones(4, "f4"), [4], [0], [4])
simulate() if {_rig.IS_CONTROL} else multiprocessing.get_context("fork").Process(target=simulate).start()
"""


def check(tmp):
    got = _rig.through_plugin(tmp, WRITER, {"a": {"take": "a"}})
    if not got.samples:
        return 2, got.gist()
    endings = list(headrace.Ledger.open(got.run).endings().values())
    return int(endings != ["finished"]), f"the rank's ending is {endings}"


_rig.main(check)
