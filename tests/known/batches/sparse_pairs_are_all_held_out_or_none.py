"""With pairs that are put every so many steps, some intervals hold out every step, or none.

Promise (docs/configuration.md): `held_out_share` is "the share of the steps that is never trained on". The guide
(docs/guides/evaluation.md) asks only that steps x share be at least 10 times `held_out_steps`, which holds here.

What happens: with `held_out_share = 0.1` and the guide's `held_out_steps = 2`, each of eight members puts a pair of
consecutive steps every 1,220 steps, 120 times. Each should have about 12 pairs held out. Most have none, and one has
most of its pairs held out, in one unbroken run, so that they are never trained on. A single simulation is one of those
members, by its seed. Intervals of 144, 233, 377, 610 or 987 stretches do this, and their small multiples: 1,440 steps
with `held_out_steps = 10` gives 32 outputs in a row and then 290 with none. The control puts every 1,200 steps.

Cause: `Holdout._turns` in src/headrace/core/samples.py. The draw by digits, which ended this for single steps, is used
only if `held_out_steps` is 1, which pairs never allow. Stretches turn by the golden ratio, since "every stretch has puts".
"""

from _rig import CONTROL, main

MEMBERS, PAIRS = 8, 120
SIMULATION = """
for member in range(OPTIONS["members"]):
    with headrace.Producer(member=member) as out:
        out.declare("state", tile=(4, 4), target_after=1)
        for step in range(0, OPTIONS["pairs"] * OPTIONS["every"], OPTIONS["every"]):
            for each in step, step + 1:
                out.put(each, kind="state", u=np.ones((4, 4), np.float32))
            time.sleep(0.005)
"""
TRAINING = """
model = torch.nn.Linear(4, 4)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.01))
for batch in trainer.batches(32):
    loss = (model(batch["u"]) - batch["target/u"]).square().mean()
    loss.backward()
    trainer.step(loss)
"""


def judge(rig):
    import headrace

    settings = {
        "simulation": {"ranks": MEMBERS, "ranks_per_member": 1},
        "training": {"held_out_share": 0.1, "held_out_steps": 2},
    }
    rig.run({"members": MEMBERS, "pairs": PAIRS, "every": 1200 if CONTROL else 1220}, settings=settings)
    members = headrace.Ledger.open(rig.run_dir).members()
    assert [each.used + each.held_out for each in members] == [PAIRS] * MEMBERS, members
    counts = [each.held_out for each in members]
    return min(counts) < 2 or max(
        counts
    ) > 36, f"of {PAIRS} pairs each, at a share of 0.1, the members had {counts} held out"


main(SIMULATION, TRAINING, judge)
