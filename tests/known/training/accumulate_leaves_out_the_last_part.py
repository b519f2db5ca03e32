"""With no `seconds`, `accumulate` still leaves out a batch's last samples unless they fill a whole part.

Promised: "`trainer.step(trainer.accumulate(batch, loss_of, 16))` calls `loss_of` and `backward` on each part of 16
samples, and the gradient is their mean. With `seconds=`, it stops after about that long" (docs/reference/training.md).
Only the time is named as a reason to stop, and nothing says that the part's size should divide the batch's.

What happens: a loop asks for batches of 100 samples and goes through them in parts of 64. Each step is then
over 64 samples, so nothing is accumulated at all, with no warning. The rest returns to the buffer, so no sample is
lost. The control has parts of 50.

Cause: `Accumulator._go_through` (trainer/loop/accumulation.py) ends when the next whole part does not fit.
"""

from _rig import CONTROL, main

TRAINING = """
model = torch.nn.Linear(4, 1)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.01))

def loss_of(part):
    parts.append(len(part))
    return (model(part["x"]) - part["y"]).square().mean()

for batch in trainer.batches(100):
    given, parts = len(batch), []
    trainer.step(trainer.accumulate(batch, loss_of, int(sys.argv[1])))
    note(given=given, computed=sum(parts))
"""


def judge(rig):
    code, output = rig.run(50 if CONTROL else 64, steps=100, pause_s=0.005)
    full = [each["computed"] for each in rig.notes() if each["given"] == 100]
    assert code == 0 and full, output
    short = [each for each in full if each < 100]
    return bool(
        short
    ), f"{len(short)} of {len(full)} batches of 100 samples were cut; the least had {min(full)}"


main(TRAINING, judge)
