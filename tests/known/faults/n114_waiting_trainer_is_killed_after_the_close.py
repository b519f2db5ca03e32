"""N114. A trainer that waits after the close is killed before it writes its own results.

Promise (docs/reference/commands.md): "After the close, ranks and trainers may work on".

What happens: a trainer's loop ends. It waits for 28 s, as for a slow file system, and would then write its
results. It is killed, and `headrace run` exits with 0. In the control it waits for 4 s.

Cause: `reap` (launch/reaper.py) takes any process that used under 5% of a core in 20 s for one that missed the close.
"""

from _rig import CONTROL, CannotTell, job, main, python

TRAINING = """
import pathlib, sys, time
import torch, headrace

model = torch.nn.Linear(8, 1)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.01))
for batch in trainer.batches(32):
    loss = model(batch["x"]).square().mean()
    loss.backward()
    trainer.step(loss)
pathlib.Path(sys.argv[1], "waiting").touch()
time.sleep(float(sys.argv[2]))
pathlib.Path(sys.argv[1], "results").touch()
"""


def check(top):
    code, said = job(
        top / "run", training=python(top, "train.py", TRAINING, top, 4 if CONTROL else 28), END=8
    )
    if not (top / "waiting").exists():
        raise CannotTell(f"the trainer's loop did not end: {said[-400:]}")
    wrote = (top / "results").exists()
    return not wrote, f"the launcher exited with {code}; results written: {wrote}"


main(check)
