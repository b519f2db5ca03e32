"""The only training node dies for good 4 s into 60 s of training on, and the run is reported as a success.

The control asks for a number of versions instead, and the same death fails the run.
"""

import time

from _rig import CONTROL, HEADRACE, SIMULATE, TRAIN, CannotTell, init, kill, main, start, status, until


def check(top):
    import headrace

    run, log = top / "run", top / "log"
    length = {"train_on_versions": 1_000_000} if CONTROL else {"train_on_s": 60}
    init(run, ranks=1, checkpoint_every_s=1, wait_for_node_s=40, **length)
    keeper, stager, _ = (start([*HEADRACE, role, run], log) for role in ("keeper", "stager", "feeder"))
    trainer = start(TRAIN, log, HEADRACE_RUN=run)
    start(SIMULATE, log, HEADRACE_RUN=run)
    until(lambda: status(run).get("training_on"), "training on")
    time.sleep(4)
    kill(stager)
    kill(trainer)
    if keeper.wait(150):
        raise CannotTell("the keeper failed")
    seen = headrace.overview(run)
    return bool(seen["succeeded"]), f"succeeded is {seen['succeeded']}: {seen['verdict']['sentence']}"


main(check)
