"""A step hook whose noise comes from TorchScript no longer draws alike on every trainer.

Promised: what a step hook draws from PyTorch's generator is the same on every replica (P3).

What happens: two trainers add noise to the gradient in `before_step`. The run fails, though not with
`torch.compile`. The control runs cc3b1b97.

Cause: trainer/optimizer/draws.py redirects only the calls that its TorchFunctionMode sees, and TorchScript makes none.
"""

import contextlib
import sys

from _release import release
from _rig import CONTROL, main

TRAINING = """
def noisy(grad):
    return grad + 0.01 * torch.randn_like(grad)

noisy = torch.jit.script(noisy) if sys.argv[1] == "script" else torch.compile(noisy, backend="aot_eager")
model = torch.nn.Linear(4, 1)

def before_step(_):
    model.weight.grad.copy_(noisy(model.weight.grad))

trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.01), before_step=before_step)
for batch in trainer.batches(16):
    loss = (model(batch["x"]) - batch["y"]).square().mean()
    loss.backward()
    trainer.step(loss)
    note(version=trainer.version)
"""
CASES = ["script", "compile"]


def judge(rig):
    seen = {}
    with release("cc3b1b97", rig.directory) if CONTROL else contextlib.nullcontext():
        for case in [each for each in CASES if each in sys.argv] or CASES:
            code, output = rig.run(case, name=case, trainers=2, steps=100, pause_s=0.05, timeout_s=70)
            assert code == 0 or rig.errors(case), output
            seen[case] = code, len(rig.notes()), rig.errors(case)[:1]
    return any(each[0] != 0 for each in seen.values()), f"status, steps and error: {seen}"


main(TRAINING, judge)
