"""Known fault N35: samples that a `Loader`'s transform leaves out are `used` in the ledger.

Promise (docs/reference/guarantees.md, P2): a staged sample is used in a gradient step or reported dropped.
docs/guides/frameworks.md admits: a transform "should keep all the samples: the ledger counts the whole batch as used".

What happens: the transform filters out about half of the rows, as one does with samples of poor quality. They are in no
gradient, yet the ledger calls all 1,280 samples `used`, and nothing warns. The control's transform keeps them all.
If a fix brings a way to report such samples, use it in `TRAINING`.

Cause: src/headrace/trainer/loop/loader.py, `Loader.with_batches`, credits the gradient to the whole batch, whatever the
transform has returned.
"""

import _loops
import _rig

TRAINING = """
def transform(batch):
    x = batch["x"]
    return x if CONTROL else x[x[:, 0] > x[:, 1]]
model = torch.nn.Linear(4, 1)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.01))
for x in headrace.Loader(64, transform, trainer=trainer):
    loss = model(torch.tanh(x)).square().sum() / max(1, len(x))
    loss.backward()
    if trainer.step(loss).status == "applied":
        note(rows=[str(row) for row in x.tolist()])
"""


def check(tmp):
    import headrace

    got, notes, said = _loops.train(tmp, TRAINING)
    if "HeadraceError" in said and "transform" in said.rpartition("HeadraceError")[2]:
        return 0, "the transform is refused"
    if got.code != 0:
        return 2, f"the run failed; {got.gist()}"
    in_gradients = len({row for note in notes for row in note["rows"]})
    used = headrace.Ledger.open(got.run).totals()["used"]
    return int(
        used > in_gradients
    ), f"the ledger calls {used} samples used, and {in_gradients} were in a gradient"


_rig.main(check)
