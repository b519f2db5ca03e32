"""Beside a thread that never draws, the training's random numbers depend on what `evaluate` drew.

Promise: the random states are put back after an evaluation. The control has no other thread.

Cause: trainer/loop/random_states.py cannot see who drew, and must not give a thread the same numbers twice.
"""

from pathlib import Path

from _team import CONTROL, SIMULATION, main

TRAINING = """
import threading

def tick():
    while True:
        time.sleep(0.001)

def evaluate(batch):
    time.sleep(0.1)
    note(evaluated=True)
    return torch.rand(())

if sys.argv[1] != "True":
    threading.Thread(target=tick, daemon=True).start()
model = torch.nn.Linear(4, 1)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.01), evaluate=evaluate)
twin = torch.Generator().set_state(torch.get_rng_state())
for batch in trainer.batches(4):
    (loss := (model(batch["x"]) - batch["y"]).square().mean()).backward()
    trainer.step(loss)
    note(same=bool(torch.rand(()) == torch.rand((), generator=twin)))
"""


def judge(rig):
    Path("simulate.py").write_text(SIMULATION.replace("0.5", "0.05"))
    with rig.running(CONTROL, settings={"training": {"held_out_share": 0.3, "evaluate_every": 5}}):
        rig.until(lambda: rig.notes("same")[10:], "no training")
        before = len(rig.notes("evaluated"))
        rig.until(lambda: rig.notes("evaluated")[before + 1 :], "no evaluation")
        before = len(rig.notes("same"))
        rig.until(lambda: rig.notes("same")[before:], "no step after an evaluation")
    moved = len(rig.notes("same", same=False))
    return moved > 0, f"{moved} of {len(rig.notes('same'))} draws were not those of the training's seed"


main(TRAINING, judge)
