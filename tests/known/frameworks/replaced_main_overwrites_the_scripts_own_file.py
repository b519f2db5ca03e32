"""A main trainer is replaced during a long validation, and its `torch.save` then overwrites its successor's file.

Promise (docs/guides/habits.md): `is_main` names the one trainer that should write. The control's validation is short.

Cause: `is_main` is that of the version which the trainer holds, however old, and Headrace does not see the write.
"""

from pathlib import Path

from _team import CONTROL, SIMULATION, main

TRAINING = """
model = torch.nn.Linear(4, 1)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.01))
for batch in trainer.batches(4):
    (loss := model(batch["x"]).square().mean()).backward()
    trainer.step(loss)
    note(stepped=True)
    if trainer.is_main:
        if is_chosen := os.path.exists("validate"):
            os.remove("validate")
            while sys.argv[1] != "True" and torch.load("last.pt") <= trainer.version:  # as long as that
                time.sleep(0.1)
            before = torch.load("last.pt")
        torch.save(trainer.version, NAME)
        os.replace(NAME, "last.pt")
        note(saved=True)
        if is_chosen:
            note(before=before, after=trainer.version)
"""


def judge(rig):
    Path("simulate.py").write_text(SIMULATION.replace("0.5", "0.05"))
    with rig.running(CONTROL, trainers=2, stagers=2):
        rig.until(lambda: len({each["name"] for each in rig.notes("stepped")}) == 2, "no training")
        rig.until(lambda: rig.notes("saved"), "no save")
        Path("validate").touch()
        seen = rig.until(lambda: rig.notes("before"), "nobody took over")[0]
    return seen["after"] < seen["before"], f"version {seen['after']} was written over {seen['before']}"


main(TRAINING, judge)
