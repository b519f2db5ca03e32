"""A rate that is changed between `close` and a new `Trainer` is silently put back.

Promised: after `close`, "a new `Trainer` may then join with the same model and optimizer", and a trainer whose
settings differ from the run's "is refused" (docs/guides/habits.md). A rate that is changed inside the loop is undone
with a warning. So a second phase at a lower rate should either get that rate, or be told that it cannot.

What happens: the second Trainer is admitted, loads the run's state, and trains on at the old rate. There is no
warning or error. The control gives the second Trainer a new optimizer with the lower rate, which is refused.

Cause: `TorchReplica._as_at_first` (trainer/replica.py) gives any later Trainer on the same optimizer object the first
one's fingerprint and `Hyperparameters`, whatever the optimizer's settings are by then.
"""

from _rig import bug, fine, rig, unsure

TRAINING = """
model = torch.nn.Linear(4, 1)
optimizer = torch.optim.SGD(model.parameters(), 0.001)

def train(until):
    trainer = headrace.Trainer(model, optimizer)
    for batch in trainer.batches(16):
        loss = torch.nn.functional.mse_loss(model(batch["x"]), batch["y"])
        loss.backward()
        trainer.step(loss)
        note(rate=optimizer.param_groups[0]["lr"])
        if trainer.version == until:
            break
    trainer.close()

train(until=5)
if sys.argv[1] == "same":
    optimizer.param_groups[0]["lr"] = 0.0001
else:
    optimizer = torch.optim.SGD(model.parameters(), 0.0001)
try:
    train(until=None)
except headrace.HeadraceError as error:
    note(refused=str(error))
"""

with rig(TRAINING) as r:
    code, output = r.run("new")
    if not r.notes() or r.notes()[-1].get("rate") == 0.001:
        unsure(f"the control was neither refused nor given its rate: {output}")
with rig(TRAINING) as r:
    code, output = r.run("same")
    notes, warnings = r.notes(), [line for line in r.trainer_logs().splitlines() if "WARNING" in line]
if notes and "refused" in notes[-1]:
    fine(f"refused: {notes[-1]['refused']}")
if code != 0 or len(notes) < 10:
    unsure(output)
if warnings or notes[-1]["rate"] == 0.0001:
    fine(f"the rate is {notes[-1]['rate']}, with the warnings {warnings}")
bug(
    f"the rate was set to 0.0001, and the second Trainer took {len(notes) - 5} steps at {notes[-1]['rate']}; no warning"
)
