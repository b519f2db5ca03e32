"""The ledger counts samples as used that a transform left out in NumPy.

Promise (P1): a sample that is counted as used is in a gradient. The control leaves none out.

Cause: trainer/loop/left_out.py follows only PyTorch's calls.
"""

from _team import CONTROL, main

TRAINING = """
model, kept = torch.nn.Linear(4, 1), 4 if sys.argv[1] == "True" else 2
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.01))
loader = headrace.Loader(4, lambda batch: torch.tensor(batch["x"].numpy()[:kept]))
for _, x in loader.with_batches(trainer):
    (loss := model(x).square().mean()).backward()
    note(trained=len(x) * trainer.step(loss).applied)
"""


def judge(rig):
    import headrace

    with rig.running(CONTROL, settings={"training": {"replay_share": 0}}) as run:
        rig.until(lambda: rig.notes("trained")[8:], "no training")
        rig.end_the_stream()
        run.wait()
    used, trained = (
        headrace.Ledger.open("run").totals()["used"],
        sum(n["trained"] for n in rig.notes("trained")),
    )
    return used > trained, f"{used} samples count as used, and {trained} were in a gradient"


main(TRAINING, judge)
