"""Under the FSDP of PyTorch 2.11, a team ends though its loop catches an error in `backward`.

Promise (docs/reference/training.md): the loop may be left by any exception, and entered again. Under a later PyTorch,
the script takes away the method that 2.11 lacks. The control keeps it.

Cause: without `reset_iter_state`, FSDP finishes no pass after one that failed.
"""

from _team import CONTROL, main

TRAINING = """
from torch.distributed.fsdp import FSDPModule, fully_shard
if sys.argv[1] != "True" and hasattr(FSDPModule, "reset_iter_state"):
    del FSDPModule.reset_iter_state
mesh, model = headrace.team_mesh(), torch.nn.Sequential(torch.nn.Linear(4, 4), torch.nn.Linear(4, 2))
for each in *model, model:
    fully_shard(each, mesh=mesh["data"])
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.01), mesh=mesh)

def fail_in_backward(module, inputs, output):
    output.register_hook(lambda _: 1 / 0)

try:
    for count, batch in enumerate(trainer.batches(2)):
        if count == 2:
            with model[0].register_forward_hook(fail_in_backward):
                try:
                    trainer.backward(model(batch["x"]).square().mean())
                except ZeroDivisionError:
                    trainer.skip()
            continue
        trainer.backward(loss := model(batch["x"]).square().mean())
        trainer.step(loss)
        if count == 5:
            note(error=None)
except Exception as error:
    note(error=str(error)[:200])
"""


def judge(rig):
    with rig.running(CONTROL, team=2):
        error = rig.until(lambda: rig.notes("error"), "the loop did not go on")[0]["error"]
    return error is not None, f"the steps after the error raised: {error}"


main(TRAINING, judge)
