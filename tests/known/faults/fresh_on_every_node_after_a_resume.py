"""After a resume and a retrain, with no fault, a saved sample is fresh once on each node that loaded it.

Promise (docs/protocol.md, I13): a sample is fresh at most once in any version's history.

What happens: the first job closes. The second has two stagers, and is retrained from scratch. Both serve the
same saved samples as fresh, in gradients that are applied and survive. In the control it has one stager.

Cause: a stager also reads the others' files while it is in need (`SampleFiles._next_file`, past/files.py), and
each that holds a carried sample serves it (samples/undone.py).
"""

import json
import time
from collections import Counter

from _rig import CONTROL, CannotTell, command, job, launch, main, must, python, status, until

TRAINING = """
import json, os, time, torch, headrace
model = torch.nn.Linear(8, 1)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.01))
for batch in trainer.batches(32):
    (s,) = batch.kinds.values()
    ids = zip(*(each.tolist() for each in (s.rank, s.incarnation, s.step, s.index, s.fresh)))
    (loss := model(batch["x"]).square().mean()).backward()
    time.sleep(0.02)
    if version := trainer.step(loss).version:
        with open(os.environ["NOTES"], "a") as file:
            file.write(json.dumps([version, [each[:4] for each in ids if each[4]]]) + "\\n")
"""


def check(top):
    import headrace

    run, notes, training = top / "run", top / "notes", python(top, "train.py", TRAINING)
    must(job(run, "--stagers", "2", "--trainers", "2", training=training, NOTES=notes))
    before = status(run)["version"]
    size = "--stagers", "1" if CONTROL else "2", "--trainers", "2"
    second = launch(run, *size, training=training, NOTES=notes, FIRST=30, END=10_000, FINISH=top / "end")
    until(lambda: status(run).get("version", 0) > before + 10, "the second job to train")
    must(command("retrain", run, "--from", "scratch"))
    time.sleep(4)
    (top / "end").touch()
    if second.wait(120):
        raise CannotTell("the second job failed")
    surviving = {each.version for each in headrace.Ledger.open(run).versions() if each.survives}
    rows = map(json.loads, notes.read_text().splitlines())
    uses = Counter(tuple(each) for version, ids in rows if version in surviving for each in ids)
    saved = [count for (_, _, step, _), count in uses.items() if step < 30]
    if not saved:
        raise CannotTell("no saved sample was served as fresh")
    twice = sum(count > 1 for count in saved)
    line = f"{twice} of {len(saved)} saved samples were fresh twice in versions that survive"
    return twice > 0, f"{line}; the audit exits with {command('audit', run)[0]}"


main(check)
