"""With as many ranks as a batch has samples, every evaluation is of one single step, and so are a batch's replays.

Promise (docs/reference/training.md): held-out samples are "a uniform draw from the whole run", and "every held-out loss
comes with the steps that it covers" (docs/guides/long-runs.md).

What happens: 32 ranks put equal pieces of a domain, and one trainer asks for batches of 32. Each evaluation has one sample
of each rank, and all 32 are of the same step, though 40 steps are held out and the ledger names all. `evaluate` returns
the mean step, so the held-out loss of one unchanged model swings over the whole range, with 5 to 6 times the spread of
random draws. The best checkpoint is then the one that happened to be scored on the easiest step. Replays, which come
from 16 places, bunch likewise. Fewer ranks that divide the batch give a few steps each time. The control has 27 ranks.

Cause: `Stratum.draw` (src/headrace/stager/samples/reservoir.py) lays the samples in a circle by rank, and within a rank in
order of arrival, and takes evenly spaced arcs after one random turn. If the spacing is a whole number of ranks, every
arc falls at the same place in its rank. Only evictions break that order.
"""

from statistics import median, pstdev

from _rig import CONTROL, main

RANKS = 27 if CONTROL else 32
SIMULATION = """
while not os.listdir(OPTIONS["notes"]):  # until the trainer is up
    time.sleep(0.1)
ranks = [headrace.Producer(rank=rank) for rank in range(OPTIONS["ranks"])]
for step in range(200):
    for out in ranks:
        out.put(step, x=np.full((2, 4), step, np.float32))
    time.sleep(0.03)
for out in ranks:
    out.close()
"""
TRAINING = """
def evaluate(batch):
    note(scored=batch.kinds["default"].step.tolist())
    return batch["x"].mean()

model = torch.nn.Linear(4, 1)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.0), evaluate=evaluate)
note()
for batch in trainer.batches(32):
    loss = model(batch["x"]).mean()
    loss.backward()
    trainer.step(loss)
    note(trained=batch.kinds["default"].step.tolist())
"""


def judge(rig):
    import headrace

    settings = {"training": {"held_out_share": 0.2, "evaluate_every": 2, "train_on_versions": 140}}
    notes = rig.run({"ranks": RANKS}, settings=settings, ranks=RANKS, mpi=True)
    scored, replayed = ([each[key] for each in notes if key in each][-60:] for key in ("scored", "trained"))
    losses = headrace.Ledger.open(rig.run_dir).held_out_losses()[-60:]
    assert len(losses) == 60
    steps, spread = median(len(set(each)) for each in scored), pstdev(each.loss for each in losses)
    at_random = pstdev(range(200)) / 32**0.5
    return steps < 8 or spread > 2.5 * at_random, (
        f"an evaluation of 32 samples had {steps:.0f} different step(s), and names {losses[-1].steps}; the loss had a spread "
        f"of {spread:.1f}, where random draws give {at_random:.1f}; the steps within a batch of replays had one of "
        f"{median(map(pstdev, replayed)):.1f}, for {pstdev(range(200)):.1f}"
    )


main(SIMULATION, TRAINING, judge)
