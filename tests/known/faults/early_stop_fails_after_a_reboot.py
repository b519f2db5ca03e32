"""Two trainers end the training on by closing, as they may. Then the leader and the later one's stager restart.

All is committed, and the other node has its reservoir, but the run is reported as cut short.
The control restarts the leader and the other stager.
"""

import time

from _rig import CONTROL, HEADRACE, SIMULATE, CannotTell, init, kill, main, python, start, status, until

TRAINING = """
import os, sys, time, torch, headrace
model = torch.nn.Linear(8, 1)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.01))
for batch in trainer.batches(32):
    (loss := model(batch["x"]).square().mean()).backward()
    time.sleep(0.02)
    trainer.step(loss)
    if os.path.exists(sys.argv[1]):
        break
trainer.close()
"""


def check(top):
    import headrace

    run, log = top / "run", top / "log"
    init(run, ranks=1, train_on_versions=1_000_000)

    def role(kind, node):
        return start([*HEADRACE, kind, run], log, HEADRACE_NODE=node)

    keeper, stagers = role("keeper", "a"), {node: role("stager", node) for node in "ab"}
    role("feeder", "s")
    trainers = {
        node: start(
            python(top, f"{node}.py", TRAINING, top / node), log, HEADRACE_RUN=run, HEADRACE_NODE=node
        )
        for node in "ab"
    }
    until(lambda: status(run).get("trainers") == 2, "both trainers")
    start(SIMULATE, log, HEADRACE_RUN=run, HEADRACE_NODE="s")
    until(lambda: status(run).get("training_on"), "training on")
    for node in "ba":
        time.sleep(1)
        (top / node).touch()
        if trainers[node].wait(60):
            raise CannotTell("a trainer failed")
    time.sleep(3)
    node = "b" if CONTROL else "a"
    kill(keeper)
    kill(stagers[node])
    keeper = role("keeper", node)
    role("stager", node)
    if keeper.wait(120):
        raise CannotTell("the keeper failed")
    seen = headrace.overview(run)
    return not seen["succeeded"], f"succeeded is {seen['succeeded']}: {seen['verdict']['sentence']}"


main(check)
