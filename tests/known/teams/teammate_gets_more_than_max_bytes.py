"""A trainer of a team gets far more than `max_bytes` of ragged samples.

Promised: "Batches of at most `size` samples and `max_bytes` bytes ... With ragged samples, give a generous `size` and
let the bytes be the limit ... In a team, the limits are for each trainer" (`Trainer.batches`). `max_bytes` is the remedy
for trainers that run out of memory (docs/troubleshooting.md).

What happens: one sample in eight is large, but well within `max_bytes`. In a team of four, a trainer's own rows often
pass the limit, by up to several times. The control has no `--team`.

Cause: `BatchSupply` (trainer/loop/supply.py) asks for `max_bytes` times the team's `data_size`, and `rows_of`
(trainer/team/rows.py) divides the batch by the count of samples, whatever their bytes.
"""

from _rig import CONTROL, main

LIMIT = 100_000
SIMULATION = """
import time
import numpy as np
import headrace

rng = np.random.default_rng(0)
with headrace.Producer() as out:
    for step in range(40):
        offsets = np.cumsum([0, *rng.choice([100] * 7 + [10_000], 32)])
        out.put(step, points=headrace.Ragged(np.ones((offsets[-1], 1), np.float32), offsets))
        time.sleep(0.05)
"""
TRAINING = f"""
mesh, model = headrace.team_mesh(), torch.nn.Linear(1, 1)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 1e-3), mesh=mesh)
for batch in trainer.batches(64, max_bytes={LIMIT}):
    note(samples=len(batch), nbytes=batch["points"].values.nbytes)
    loss = model(batch["points"].values).square().mean()
    trainer.backward(loss)
    trainer.step(loss)
"""


def judge(rig):
    (rig.directory / "simulate.py").write_text(SIMULATION)
    code, output = rig.run(more=[] if CONTROL else ["--team", 4])
    assert code == 0, output
    sizes = [note["nbytes"] for note in rig.notes() if note["samples"] > 1]
    over = sum(size > LIMIT for size in sizes)
    return (
        over > 0,
        f"{over} of the trainers' {len(sizes)} batches had over {LIMIT} bytes; the largest had {max(sizes)}",
    )


main(TRAINING, judge)
