"""2126 where every sample also has NaN that the script masks, as for land: a bad replay still gets sound samples dropped.

Promise: masked NaN "is trained on like any other value". The guide does admit that a refused batch's fresh samples with NaN go.
Cause: `Strikes.note_refusal` (stager/samples/non_finite.py) drops tainted fresh samples at their first refusal, even beside a
tainted replay, and `_judge_replays` blames no replay while their ranks are suspects. Control: no masked NaN.
"""

from collections import Counter

from _rig import main

SIMULATION = """
with headrace.Producer() as out:
    rng = np.random.default_rng(out.rank)
    for step in range(120):
        x = rng.standard_normal((16, 8)).astype(np.float32)
        if out.rank == 1 and 10 <= step < 20:
            x[:, 0] = np.nan
        out.put(step, x=x, land=np.full(16, 0 if CONTROL else np.nan, np.float32))
        time.sleep(0.1)
"""
TRAINING = """
model = torch.nn.Linear(4, 1)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.01))
for batch in trainer.batches(32):
    at = random.randrange(5)
    crop = batch["x"][:, at : at + 4]
    loss = (model(crop) - crop.sum(1, keepdim=True)).square().mean()
    loss.backward()
    time.sleep(0.01)
    has_nan = batch["x"].isnan().any(1).numpy()
    note(status=trainer.step(loss).status, fresh_nan=bool((has_nan & batch.fresh).any()), nan=bool(has_nan.any()))
"""


def judge(rig):
    assert rig.run(SIMULATION, TRAINING, "--ranks", 4) == 0, rig.output
    refused = [each for each in rig.notes() if each["status"] == "refused"]
    assert refused and all(each["nan"] for each in refused), refused
    sound = Counter(fate for lot, fate in rig.fates() if not (lot.rank == 1 and 10 <= lot.step < 20))
    return sound["non_finite"] > 16, (
        f"{sound['non_finite']} of {sound.total()} sound samples were dropped as non_finite; each of the "
        f"{len(refused)} refused batches had a sample with NaN, and {sum(not e['fresh_nan'] for e in refused)} only as a replay"
    )


main(judge)
