"""A held-out loss says that it is of all the steps that were trained on, not of those that were held out.

Promise (docs/guides/long-runs.md): "Every held-out loss comes with the steps that it covers." `HeldOutLoss.steps` is "the
stretches that the samples were drawn from", and docs/guides/evaluation.md prints it as "samples of steps ...".

What happens: steps are held out in stretches of 50, as the guide advises for windows. So far one stretch has been held out,
and every evaluation is of its 50 steps alone. Yet the ledger gives each loss all steps from the run's first to its latest,
so a loss on one phase of the simulation reads as one on all of it. In the control single steps are held out all along.

Cause: `Reservoir.steps` (src/headrace/stager/samples/reservoir.py) uses `Era.steps`, which `Chronicle.enter_batch`
(protocol/log/past.py) widens for used and held-out samples alike. `SavedSamples(held_out=True).steps`, `status` and the
export's `held_out_steps` have the same source.
"""

from _rig import CONTROL, main

SIMULATION = """
while not os.listdir(OPTIONS["notes"]):  # until the trainer is up
    time.sleep(0.1)
with headrace.Producer() as out:
    for step in range(300):
        out.put(step, x=np.ones((16, 4), np.float32))
        time.sleep(0.02)
"""
TRAINING = """
def evaluate(batch):
    note(scored=batch.kinds["default"].step.tolist())
    return 0.0

model = torch.nn.Linear(4, 1)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.0), evaluate=evaluate)
note()
for batch in trainer.batches(64):
    loss = model(batch["x"]).mean()
    loss.backward()
    trainer.step(loss)
"""


def judge(rig):
    import headrace

    training = {
        "held_out_share": 0.1,
        "held_out_steps": 1 if CONTROL else 50,
        "evaluate_every": 3,
        "train_on_versions": 30,
    }
    scored = [step for each in rig.run(settings={"training": training}) for step in each.get("scored", ())]
    said = headrace.Ledger.open(rig.run_dir).held_out_losses()[-1].steps
    beyond = max(0, min(scored) - said[0][0]) + max(0, said[-1][1] - max(scored))
    return beyond > 60, (
        f"all {len(scored)} samples that were ever scored are of steps {min(scored)} to {max(scored)}, and the last "
        f"held-out loss names the steps {said}"
    )


main(SIMULATION, TRAINING, judge)
