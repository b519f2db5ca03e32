"""A script that dies without an exception at overflowed weights is given them again, until the run fails.

Promise (docs/guides/recovery.md): after an overflow "the run goes back to its last checkpoint and trains on".
What happens: as 2127, but the script ends by os._exit (as a solver in the loss that aborts, or a CUDA assert, does).
Cause: only a trainer that leaves in order looks at its weights, so the leader never hears of the overflow, and replays it.
Control: it ends once at the same version, with finite weights.
"""

from _rig import main

SIMULATION = """
while not os.path.exists("ready"):
    time.sleep(0.1)
with headrace.Producer() as out:
    for step in range(100):
        out.put(step, x=np.random.rand(16, 4).astype("f4"))
        time.sleep(0.05)
"""
TRAINING = """
model = torch.nn.Linear(4, 4)
model.gain = torch.nn.Parameter(torch.ones(1))
optimizer = torch.optim.SGD([dict(params=[model.weight, model.bias]), dict(params=[model.gain], lr=1e15)], 1e-2)
trainer = headrace.Trainer(model, optimizer)
open("ready", "w")
for batch in trainer.batches(16):
    spike = 0.0
    if trainer.version == 20 and not os.path.exists("once"):
        open("once", "w")
        if CONTROL:
            os._exit(1)
        spike = 1e28
    loss = (model(batch["x"]) - batch["x"]).square().mean() + (model.gain * spike).sum()
    if not loss.isfinite():
        note(died=trainer.version)
        os._exit(1)
    loss.backward()
    time.sleep(0.02)
    trainer.step(loss)
"""


def judge(rig):
    rig.configure(checkpoint_every_s=300)
    code = rig.run(SIMULATION, TRAINING, timeout_s=240)
    totals = rig.ledger().totals()
    return (
        code != 0,
        f"exit {code}; deaths at {[e['died'] for e in rig.notes('died')]}; used {totals['used']} of {totals['offered']}; {totals['dropped']}",
    )


main(judge)
