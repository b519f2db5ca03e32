"""In an overloaded run nearly all held-out samples are of the first 30 s, so the held-out loss is that of the run's start.

Promise (docs/reference/training.md, "Held-out evaluation"): "Under overload those steps are shed like any others. Each
stager keeps a uniform draw from the whole run". docs/guides/long-runs.md: "Every held-out loss comes with the steps that
it covers."

What happens: a rank puts the same number of samples in each of 900 steps, about 20 times what the trainer takes, with
default settings. Training takes a third of its fresh samples from the first third of the steps, as it should. The last
evaluations take about 85% of theirs from there. `evaluate` returns the mean step of its batch, so the ledger's held-out
loss should be about 450 for "steps 0 to 899", and is about 200. In a turbulence run those first seconds are the linear
phase, and this loss chooses the best checkpoint. The heavier the overload, the longer it lasts: at a keep rate of 1%
those 30 s outweigh the next 50 minutes. The control puts few enough samples for the trainer.

Cause: `EvalBuffer.claim` (src/headrace/stager/samples/eval_buffer.py) gives every block that arrives the same chance in
the reservoir, and `EvalBuffer.draw` ignores the block's `chance`. Until the overload has lasted 30 s the keep rate is 1.
Training's backlog from that time is thinned afterwards (`ReplayBuffer.thin_backlog_to`), but the held-out samples are
not. The same holds whenever the keep rate varies, for `Follower.held_out`, and for the eras' counts in the next job.
"""

from statistics import mean

from _rig import main

STEPS = 900
SIMULATION = """
while not os.listdir(OPTIONS["notes"]):  # until the trainer is up
    time.sleep(0.1)
with headrace.Producer() as out:
    began = time.time()
    for step in range(OPTIONS["steps"]):
        out.put(step, x=np.full((10 if OPTIONS["control"] else 500, 4), step, np.float32))
        time.sleep(max(0, began + 0.1 * (step + 1) - time.time()))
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
    time.sleep(0.05)
    trainer.step(loss)
    note(trained=batch.kinds["default"].step[batch.fresh].tolist())
"""


def judge(rig):
    import headrace

    settings = {"training": {"held_out_share": 0.1, "evaluate_every": 5}}
    notes = rig.run({"steps": STEPS}, settings=settings, timeout_s=220)
    trained = [step for each in notes for step in each.get("trained", ())]
    scored = [
        step for steps in [each["scored"] for each in notes if "scored" in each][-15:] for step in steps
    ]
    losses = headrace.Ledger.open(rig.run_dir).held_out_losses()[-15:]
    assert len(scored) > 300 and len(trained) > 3000 and losses[0].steps[-1][1] > 0.85 * STEPS, losses
    early_scored, early_trained = (mean(step < STEPS / 3 for step in steps) for steps in (scored, trained))
    return early_scored > 0.6, (
        f"the first third of the steps gave {early_trained:.0%} of {len(trained)} fresh samples, and {early_scored:.0%} "
        f"of the {len(scored)} in the last 15 evaluations; their loss, which is the mean step, is "
        f"{mean(each.loss for each in losses):.0f} for steps {losses[-1].steps}"
    )


main(SIMULATION, TRAINING, judge)
