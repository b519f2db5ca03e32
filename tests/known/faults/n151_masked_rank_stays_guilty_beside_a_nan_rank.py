"""N151. Beside a rank that has blown up, a spell of refused gradients goes on costing sound ranks' samples.

Promise (docs/guides/recovery.md): NaN that the script masks is trained on like any other value. And
journal/bad-samples.md turns a design down because "a spell of refusals for another cause would then cost an
ocean model its coast for good".

What happens: ranks 0 and 1 are sound, with NaN for land, which the script masks. Rank 2 has blown up. For 80
batches the loss is NaN for a reason that passes. Samples that ranks 0 and 1 put after that are still dropped as
`non_finite`, often all of them; about one run in three escapes. The control has no such spell, and they are used.

Cause: a trial that is refused in the spell makes a sound rank guilty, and all the guilty share one batch
(`Strikes.set_apart` in stager/samples/non_finite.py). No guilty source is tried alone again, so it is cleared
only if such a batch happens to have none of rank 2's samples.
"""

from collections import Counter

from _rig import CONTROL, CannotTell, job, main, must, python

SIMULATION = """
import os, time
import numpy as np
import headrace

random, ended = np.random.default_rng(), os.environ["SPELL_ENDED"]
with headrace.Producer() as out:
    step, rows = 0, 256 if out.rank == 2 else 96
    while step < 1030:  # the steps from 1000 on are put after the spell
        x, land = random.standard_normal((rows, 8), dtype="f4"), np.zeros((rows, 2), "f4")
        (x if out.rank == 2 else land)[:, 0] = np.nan
        out.put(step, x=x, land=land)
        step = 1000 if step < 1000 and os.path.exists(ended) else step + 1
        time.sleep(0.2)
"""

TRAINING = """
import os, sys, time
import torch
import headrace

model = torch.nn.Linear(10, 1)
trainer = headrace.Trainer(model, torch.optim.Adam(model.parameters()))
for number, batch in enumerate(trainer.batches(128)):
    loss = model(torch.cat([batch["x"], batch["land"].nan_to_num()], 1)).square().mean()
    if 40 <= number < 40 + int(sys.argv[1]):
        loss = loss * float("nan")
    if number == 130:
        open(os.environ["SPELL_ENDED"], "w").close()
    loss.backward()
    time.sleep(0.08)
    trainer.step(loss)
"""


def check(top):
    import headrace

    programs = {
        "simulation": python(top, "simulate.py", SIMULATION),
        "training": python(top, "train.py", TRAINING, 0 if CONTROL else 80),
    }
    must(job(top / "run", "--ranks", 3, timeout_s=300, SPELL_ENDED=top / "ended", **programs))
    ledger, fates = headrace.Ledger.open(top / "run"), Counter()
    for lot in ledger.lots():
        for fate, indices in ledger.fates(lot) if lot.rank < 2 and lot.step >= 1000 else ():
            fates[fate.reason or fate.state] += len(indices)
    used, refused = fates["used"], fates["non_finite"]
    if not used + refused:
        raise CannotTell("none of the later samples was served")
    saw = f"of the sound ranks' later samples, {used} were used and {refused} were non_finite"
    return refused > used / 10, saw


main(check)
