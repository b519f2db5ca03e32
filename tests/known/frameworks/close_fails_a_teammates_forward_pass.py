"""A teammate closes as a batch begins, and the other's forward pass under FSDP ends with Gloo's error.

Promise (docs/guides/teams.md): a close in one trainer ends the others' loops. In the control it closes after a step.

Cause: that collective raises in the script's own code, where no call of Headrace's can catch it.
"""

from _team import CONTROL, main

TRAINING = """
from torch.distributed.fsdp import fully_shard
mesh = headrace.team_mesh()
model = fully_shard(torch.nn.Linear(4, 2), mesh=mesh["data"])
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.01), mesh=mesh)
try:
    for count, batch in enumerate(trainer.batches(2)):
        if RANK and count == 3:
            break
        trainer.backward(loss := model(batch["x"]).square().mean())
        trainer.step(loss)
        if RANK and count == 2 and sys.argv[1] == "True":
            break
    note(error=None)
except Exception as error:
    note(error=repr(error)[:200])
trainer.close()
"""


def judge(rig):
    with rig.running(CONTROL, team=2):
        error = rig.until(lambda: rig.notes("error", rank=0), "the loop did not end")[0]["error"]
    return error is not None, f"the other's loop raised {error}"


main(TRAINING, judge)
