"""A teammate closes as it handles an error, and fails 8 s later. The other's loop ends with no error.

Promise (docs/guides/teams.md): an error in one trainer raises in the others. In the control it fails at once.

Cause: the others wait only 5 s to learn how it ends.
"""

from _team import CONTROL, main

TRAINING = """
mesh, model = headrace.team_mesh(), torch.nn.Linear(4, 1)
model = torch.nn.parallel.DistributedDataParallel(model)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.01), mesh=mesh)
try:
    for batch in trainer.batches(2):
        trainer.backward(loss := model(batch["x"]).square().mean())
        trainer.step(loss)
        if RANK and trainer.version > 2:
            raise ValueError("the script's own mistake")
    note(error=None)
except ValueError:
    trainer.close()
    time.sleep(0 if sys.argv[1] == "True" else 8)
    raise
except Exception as error:
    note(error=repr(error))
"""


def judge(rig):
    with rig.running(CONTROL, team=2):
        error = rig.until(lambda: rig.notes("error", rank=0), "the loop did not end")[0]["error"]
    return error is None, f"the other's loop raised {error}"


main(TRAINING, judge)
