"""N150. A trainer that always dies at its second batch, whatever is in it, costs sound puts as `fatal_put`.

Promise (docs/guides/recovery.md): it is a put whose samples kill trainers that is dropped whole.

What happens: each of 25 trainers has one gradient applied and is then killed, as one is whose memory runs out
once Adam has made its moments. No sample is at fault, but puts are dropped, and `status` blames their rank and
step. In the control they die at their first batch, and no put is dropped.

Cause: a suspect's rest ends at the first applied gradient, and its trial is the very next batch
(stager/samples/fatal_puts.py). So every trial falls on the batch at which a trainer dies anyway, and no
ordinary batch is ever tried in that place.
"""

from _rig import CONTROL, job, main, must, python

TRAINING = """
import os, sys, time
import torch, torch._dynamo
import headrace

def train(fatal_batch):
    torch.manual_seed(0)
    model = torch.nn.Linear(8, 1)
    trainer = headrace.Trainer(model, torch.optim.Adam(model.parameters()))
    for number, batch in enumerate(trainer.batches(32)):
        loss = model(batch["x"]).square().mean()
        loss.backward()
        if number == fatal_batch:
            time.sleep(0.05)
            os.kill(os.getpid(), 9)
        trainer.step(loss)
    trainer.close()

for _ in range(25):  # forks save the time of importing PyTorch again
    if not (child := os.fork()):
        train(int(sys.argv[1]))
        os._exit(0)
    os.waitpid(child, 0)
open(os.environ["FINISH"], "w").close()
train(None)
"""


def check(top):
    import headrace

    training = python(top, "train.py", TRAINING, 0 if CONTROL else 1)
    env = {"ROWS": 128, "STEP_S": 3, "END": 100, "FINISH": top / "finish"}
    must(job(top / "run", training=training, timeout_s=300, **env))
    totals = headrace.Ledger.open(top / "run").totals()
    dropped = totals["dropped"].get("fatal_put", 0)
    return dropped > 0, f"{dropped} of {totals['offered']} sound samples were dropped as fatal_put"


main(check)
