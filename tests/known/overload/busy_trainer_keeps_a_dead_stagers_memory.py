"""8016. A trainer that is busy outside its loop keeps a dead stager's memory beside the new one's.

Promise (docs/configuration.md): `staging.memory_mb` is "All that Headrace may allocate on one trainer node".

What happens: one of a node's two trainers is in a long validation when their stager is killed and started
again. It keeps the old arena until that ends. The control has no validation.

Cause: a trainer notices the death only at its next call, and may then still read an update from there.
"""

import time

from _rig import CONTROL, CannotTell, Run, kill, main, memory, until

LIMIT_MB = 512


def check(top):
    run = Run(top, staging__memory_mb=LIMIT_MB, staging__stock="memory")
    run.keeper(), run.service("feeder", "s")
    stager, plan = run.service("stager", "t"), {"size": 64, "compute": "0.02"}
    trainers = [run.trainer(0, "t", busy=str(top / "busy"), **plan)]
    trainers += [run.trainer(1, "t", **plan)]
    run.await_trainers(len(trainers))
    run.rank(0, "s", seconds=200, puts="[('x', 2000, 65536)]", wait="0.5")

    def shared_mb():
        return memory(run.roles["stager-t"], *trainers)[1]

    until(lambda: sum(shared_mb()) > 0.6 * LIMIT_MB, "the buffers to fill")
    before = shared_mb()
    if not CONTROL:
        (top / "busy").touch()
        time.sleep(1)
    kill(stager)
    version = run.status()["version"]
    run.service("stager", "t")
    time.sleep(20)
    after = shared_mb()
    if run.status().get("version", 0) < version + 50:
        raise CannotTell("training did not go on")
    total = sum(after) + memory(run.roles["stager-t"])[0]
    return total > 1.1 * LIMIT_MB, (
        f"shared files of {before} MB before the stager was killed, and {after} MB 20 s after its restart: "
        f"{total} MB with the stager's own, where memory_mb = {LIMIT_MB}"
    )


main(check)
