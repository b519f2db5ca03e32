"""N105. A sound optimizer that keeps a harmless count in a global is refused.

Promise (P3): it is "an optimizer that is not reproducible" that is refused.

What happens: plain SGD, whose `step` also counts its calls for a log, cannot train. The count never reaches the
weights. The control does not count.

Cause: trainer/optimizer/variables.py takes every variable that a step changes for state that is not saved.
"""

from _rig import CONTROL, CannotTell, job, main, python

TRAINING = """
import pathlib, sys
import torch, headrace

calls = 0


class Counted(torch.optim.SGD):
    def step(self, closure=None):
        global calls
        calls += 1
        return super().step(closure)


kind = Counted if int(sys.argv[2]) else torch.optim.SGD
model = torch.nn.Linear(8, 1)
try:
    trainer = headrace.Trainer(model, kind(model.parameters(), 0.01))
except headrace.HeadraceError as error:
    pathlib.Path(sys.argv[1]).write_text(str(error))
    trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.01))  # so that the run ends
for batch in trainer.batches(32):
    loss = model(batch["x"]).square().mean()
    loss.backward()
    trainer.step(loss)
"""


def check(top):
    refusal = top / "refusal"
    code, said = job(
        top / "run", training=python(top, "train.py", TRAINING, refusal, int(not CONTROL)), END=8
    )
    if refusal.exists():
        return True, refusal.read_text()
    if code != 0:
        raise CannotTell(said[-400:])
    return False, "it trained"


main(check)
