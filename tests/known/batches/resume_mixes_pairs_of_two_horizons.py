"""After a resume with another `target_after`, the last job's pairs are replayed and scored as if they were the new ones.

Promise (`Producer.declare`): "Each sample of step `s` also gets `target/NAME`, the same sample of step `s +
target_after`." docs/guides/long-runs.md lets a kind's declaration change in the next job: "Its earlier samples are then
replayed in batches of their own".

What happens: the first job declares `target_after=1`, and the second `target_after=5`, as when a model is taught longer
and longer steps. The field is its own step, and the model learns `target - now`. In the second job every batch mixes pairs
that are 1 step apart with pairs that are 5 apart. Nothing in a batch says which are which,
and nothing warns. The model ends near 3, where it should learn 5. The control declares 5 in both jobs. It is enough
here if the second job is refused, or if the old pairs are left out or kept to batches of their own.

Cause: what may share a batch is decided by the schema alone (`fits` in src/headrace/stager/samples/blocks.py), which has
the fields' names, types and shapes and the attributes, but nothing of the `Cut`. So `Heir.take` (stager/past/heir.py)
loads the saved pairs as samples of the same kind. A change of `tile` and `halo` that keeps the padded size does the same.
"""

from _rig import CONTROL, main

SIMULATION = """
while not os.listdir(OPTIONS["notes"]):  # until the trainer is up
    time.sleep(0.1)
with headrace.Producer() as out:
    out.declare("state", tile=(4, 4), target_after=OPTIONS["after"])
    for step in range(OPTIONS["first"], OPTIONS["first"] + 100):
        out.put(step, kind="state", u=np.full((16, 16), step, np.float32))
        time.sleep(0.04)
"""
TRAINING = """
model = torch.nn.Linear(1, 1)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.05))
note()
for batch in trainer.batches(32):
    gap = (batch["target/u"] - batch["u"])[:, 0, :1]
    loss = (model(0 * gap) - gap).square().mean()
    loss.backward()
    time.sleep(0.01)
    trainer.step(loss)
    note(gaps=gap[:, 0].tolist(), learnt=model.bias.item())
"""


def judge(rig):
    rig.run({"after": 5 if CONTROL else 1, "first": 0})
    try:
        notes = [each for each in rig.run({"after": 5, "first": 100}) if "gaps" in each]
    except Exception:
        if any(
            "target_after" in line and "Error" in line
            for log in rig.run_dir.glob("logs/*.log")
            for line in log.open()
        ):
            return False, "the second job was refused"
        raise
    assert len(notes) > 50
    mixed, gaps = (
        sum(len(set(each["gaps"])) > 1 for each in notes),
        [gap for each in notes for gap in each["gaps"]],
    )
    return mixed > 0, (
        f"with target_after=5, {mixed} of {len(notes)} batches mixed two horizons, {len(gaps) - gaps.count(5)} of "
        f"{len(gaps)} pairs were not 5 steps apart, and the model learnt {notes[-1]['learnt']:.2f}"
    )


main(SIMULATION, TRAINING, judge)
