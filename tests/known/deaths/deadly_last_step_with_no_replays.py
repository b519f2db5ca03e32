"""2128 and 7110 with replay_share = 0, and a last step that kills on all four ranks. Control: the default share."""

from collections import Counter

from _rig import CONTROL, main

SIMULATION = """
with headrace.Producer() as out:
    while not os.path.exists("training"):
        time.sleep(0.1)
    for step in range(10):
        time.sleep(0.3)
        out.put(step, x=np.random.rand(16, 4).astype(np.float32))
"""
TRAINING = """
model = torch.nn.Linear(4, 1)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.01))
open("training", "w").close()
for batch in trainer.batches(32):
    if (batch.kinds["default"].step == 9).any():
        note(died=trainer.version)
        os.kill(os.getpid(), signal.SIGKILL)
    loss = (model(batch["x"]) - batch["x"].sum(1, keepdim=True)).square().mean()
    loss.backward()
    trainer.step(loss)
"""


def judge(rig):
    if not CONTROL:
        rig.configure(replay_share=0.0)
    code = rig.run(SIMULATION, TRAINING, "--ranks", 4, timeout_s=300)
    fates = Counter((lot.step == 9, fate) for lot, fate in rig.fates())
    undone = sum(not each.survives for each in rig.ledger().versions())
    return (
        code != 0 or undone > 0,
        f"exit {code}; deaths at {[e['died'] for e in rig.notes('died')]}; undone {undone}; (is deadly, fate): {dict(fates)}",
    )


main(judge)
