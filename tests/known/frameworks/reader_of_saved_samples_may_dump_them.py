"""A program that reads `SavedSamples` would still write them into a core dump.

Promise: no sample gets onto a disk but by the save at a close. The control asks the trainer.

Cause: only roles and trainers turn their core dumps off.
"""

from pathlib import Path

from _team import CONTROL, main

TRAINING = """
model = torch.nn.Linear(4, 1)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.0))
for batch in trainer.batches(16):
    (loss := model(batch["x"]).square().mean()).backward()
    trainer.step(loss)
    note(version=trainer.version)
note(dumps=open("/proc/self/coredump_filter").read())
"""


def judge(rig):
    import headrace

    with rig.running() as run:
        rig.until(lambda: rig.notes("version"), "no training")
        rig.end_the_stream()
        run.wait()
    assert headrace.SavedSamples("run")[0]
    dumps = rig.notes("dumps")[0]["dumps"] if CONTROL else Path("/proc/self/coredump_filter").read_text()
    return bool(int(dumps, 16) & 1), f"its coredump_filter is {dumps.strip()}"


main(TRAINING, judge)
