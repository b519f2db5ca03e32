"""Once one kind has a second shape, each of its samples is replayed over twice as often as one of another kind.

Promise (docs/guides/long-runs.md): "Old and new samples are weighted so that replay stays uniform over the whole run. A
kind may have another shape in the next job, such as a larger tile."

What happens: a simulation puts as many tiles as probes, and the load is light. A short second job has a larger tile,
and then trains on. Probes are half of what was used, and about 30% of the replays. So the loss's balance between
the kinds changes, and every `chance` is 1. In the control the second job keeps its tile. An ensemble whose members
declare their own `attributes` has several shapes of a kind from the start.

Cause: `ReplayBuffer._draw_former_shape` (src/headrace/stager/samples/replay_buffer.py) picks one sample, and if that is
of a kind with several shapes, fills the whole batch with that kind. If it is of another kind, the batch is not filled
with that one, but drawn from all kinds again, so the first kind has two turns.
"""

from _rig import CONTROL, main

SIMULATION = """
while not os.listdir(OPTIONS["notes"]):  # until the trainer is up
    time.sleep(0.1)
with headrace.Producer() as out:
    tile = OPTIONS["tile"]
    out.declare("tiles", tile=(tile, tile))
    for step in range(*OPTIONS["steps"]):
        out.put(step, kind="tiles", u=np.ones((4 * tile, 4 * tile), np.float32))
        out.put(step, kind="probes", signal=np.ones((16, 16), np.float32))
        time.sleep(0.04)
"""
TRAINING = """
model = torch.nn.Linear(1, 1)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.0))
note()
for batch in trainer.batches(32):
    loss = model(torch.ones(1)).sum()
    loss.backward()
    trainer.step(loss)
    note(fresh=int(batch.fresh.sum()), kinds={kind: len(samples) for kind, samples in batch.kinds.items()})
"""


def judge(rig):
    import headrace

    rig.run({"tile": 4, "steps": [0, 100]}, settings={"training": {"train_on_versions": 500}})
    notes = rig.run({"tile": 4 if CONTROL else 5, "steps": [100, 120]})[-480:]
    totals = headrace.Ledger.open(rig.run_dir).totals()
    assert totals["used"] == totals["offered"] and not any(each["fresh"] for each in notes), totals
    probes, tiles = (sum(each["kinds"].get(kind, 0) for each in notes) for kind in ("probes", "tiles"))
    share = probes / (probes + tiles)
    return abs(
        share - 0.5
    ) > 0.1, f"probes are 50% of the samples that were used, and {share:.0%} of {probes + tiles} replays"


main(SIMULATION, TRAINING, judge)
