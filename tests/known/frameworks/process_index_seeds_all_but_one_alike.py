"""Of three trainers that are seeded with `accelerator.process_index` in the loop, two draw the same numbers.

Under Accelerate alone they differ. The control uses `set_seed(device_specific=True)`.

Cause: trainers join and leave, so all but the main one have the index 1.
"""

from pathlib import Path

from _team import CONTROL, SIMULATION, main

TRAINING = """
from accelerate.utils import set_seed
accelerator, model = headrace.Accelerator(), torch.nn.Linear(4, 1)
model, optimizer, loader = accelerator.prepare(model, torch.optim.SGD(model.parameters(), 0.01), headrace.Loader(2))
for batch in loader:
    accelerator.backward(model(batch["x"]).square().mean())
    optimizer.step()
    set_seed(0, device_specific=True) if sys.argv[1] == "True" else torch.manual_seed(accelerator.process_index)
    note(drawn=torch.rand(()).item())
"""


def judge(rig):
    def latest():
        drawn = {each["name"]: each["drawn"] for each in rig.notes("drawn")}
        return len(drawn) == 3 and [*drawn.values()]

    Path("simulate.py").write_text(SIMULATION.replace("0.5", "0.05"))
    with rig.running(CONTROL, trainers=3):
        drawn = rig.until(latest, "no draws")
    return len(set(drawn)) < 3, f"the trainers drew {drawn}"


main(TRAINING, judge)
