"""Taking one batch for a plot, inside a loop over a `Loader`, silently ends that loop. The run still succeeds.

Promised: a `Loader` "takes the place of a `DataLoader`" and yields "each batch of a trainer", which go on "until the
stream has been used up". The same lines over `trainer.batches`, which are the control here, train to the end.

What happens: at its 20th step the script takes `next(iter(loader))`, as people do to draw a prediction, and passes
over that batch with `skip`. The outer loop then ends as if the stream had. The trainer exits with 0, so it is not
restarted; the rest of the simulation is dropped; and `headrace run` exits with 0. Accelerate's prepared loader and
Lightning's `trainer.train_dataloader` are the same generator.

Cause: the inner loop's `Trainer._enter_loop` returns the batch that the outer one had prefetched.
`Loader._prefetching` (trainer/loader.py) takes that for a `close`, and returns in place of fetching another or raising.
"""

from _rig import bug, fine, rig, unsure

import headrace

TRAINING = """
model = torch.nn.Linear(4, 1)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.001))

def pair(batch):
    time.sleep(0.01)  # a transform that is worth prefetching
    return batch["x"], batch["y"]

loader = headrace.Loader(16, pair, trainer=trainer)
batches = (lambda: loader) if sys.argv[1] == "loader" else (lambda: map(pair, trainer.batches(16)))
for step, (x, y) in enumerate(batches(), start=1):
    loss = torch.nn.functional.mse_loss(model(x), y)
    loss.backward()
    trainer.step(loss)
    if step % 20 == 0:
        x, y = next(iter(batches()), (None, None))
        if x is not None:
            trainer.skip()
note(steps=step)
"""


def outcome(how):
    with rig(TRAINING) as r:
        code, output = r.run(how, simulation=(50, 16, 0.2), timeout_s=70)
        if how == "loader" and code and "HeadraceError" in r.trainer_logs():
            fine("it is refused")
        if code is None or not r.notes():
            unsure(output)
        totals, steps = headrace.Ledger.open(r.run_dir).totals(), r.notes()[-1]["steps"]
    share = totals["used"] / totals["offered"]
    return (
        code,
        share,
        f"the loop ended after {steps} steps, with {share:.0%} of the samples used; exit {code}",
    )


code, share, seen = outcome("batches")
if code != 0 or share < 0.5:
    unsure(f"in the control, {seen}")
code, share, seen = outcome("loader")
(fine if share >= 0.5 else bug)(seen)
