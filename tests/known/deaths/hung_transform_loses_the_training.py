"""A trainer that hangs in its `Loader`'s transform is killed without committing, though it can still run Python.

Promised (docs/reference/commands.md, "When a trainer hangs"): "The trainer is interrupted, as by Ctrl-C. If it can still
run Python, its log shows where it stood, and it commits its version as it exits, so no training is lost."

What happens: a transform waits for something that never comes, as a read from a file server may, at a version that is
evaluated (here all are). The loop's thread is free: it takes both of the launcher's interrupts. But it never reaches its commit, and is
killed. All training since the last checkpoint is undone, unless the stagers still have every update, which for a large model
they do not: here a small `update_log_mb` stands for that. The control has the same wait in the loop's body.

Cause: before an evaluation, `StagerLink._handle` (trainer/loop/link.py) waits for the transforms with signals held, which
uses up both interrupts. The `with` block of the pool in `Loader._prefetching` (trainer/loop/loader.py) then waits for the
same thread, with no limit, before anything commits.
"""

from _rig import main

SIMULATION = """
with headrace.Producer() as out:
    rng, step = np.random.default_rng(0), 0
    while not os.path.exists("second-start") and step < 1000:
        out.put(step, x=rng.standard_normal((16, 1000)).astype(np.float32))
        step += 1
        time.sleep(0.1)
"""
TRAINING = """
def may_hang():
    if trainer.version >= 60 and not os.path.exists("hung"):
        open("hung", "w").close()
        note(hung_at=trainer.version, committed=trainer.committed)
        time.sleep(1000)

def transform(batch):
    if not CONTROL:
        may_hang()
    return batch["x"]

if os.path.exists("hung"):
    open("second-start", "w").close()
model = torch.nn.Linear(1000, 1000)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.01), evaluate=lambda batch: model(batch["x"]).square().mean())
for x in headrace.Loader(16, transform, trainer=trainer):
    if CONTROL:
        may_hang()
    loss = (model(x) - x).square().mean()
    loss.backward()
    trainer.step(loss)
"""


def judge(rig):
    rig.configure(
        hung_after_s=6, update_log_mb=16, checkpoint_every_s=300, held_out_share=0.2, evaluate_every=1
    )
    assert rig.run(SIMULATION, TRAINING) == 0, rig.output
    (hang,), ledger = rig.notes("hung_at"), rig.ledger()
    undone = sum(not each.survives for each in ledger.versions())
    return undone > 0, (
        f"it hung at version {hang['hung_at']}, with {hang['committed']} committed; {undone} versions were undone, "
        f"and {ledger.totals()['dropped'].get('rolled_back', 0)} samples rolled back"
    )


main(judge)
