"""8018. A loop that itself fetches ahead, and then pauses, trains on the batch in its hand after `max_age_s`.

Promise (docs/configuration.md): "Unseen samples older than this are dropped as `too_old`".

What happens: with `max_age_s = 4`, a loop takes a batch, validates for 10 s, and then computes on it, as
Lightning's does. Its gradient is applied. The control does not pause.

Cause: nothing tells that from a batch that is slow to compute, which must count.
"""

import time

from _rig import CONTROL, main


def check(top):
    import numpy as np
    import torch

    import headrace

    model, settings = torch.nn.Linear(2, 1), {"simulation": {"ranks": 1}, "drops": {"max_age_s": 4.0}}
    with headrace.LocalRun(top, settings=settings), headrace.Producer(top, rank=0, node="feeder-0") as out:
        trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.01), run=top, node="stager-0")
        trainer._supply.await_version()
        out.put(0, x=np.ones((64, 2), np.float32))
        put_at, batch = time.monotonic(), next(batches := trainer.batches(4))
        time.sleep(0 if CONTROL else 10)
        age_s = time.monotonic() - put_at
        (loss := model(batch["x"]).square().mean()).backward()
        status = trainer.step(loss).status
        batches.close()
        trainer.close()
    return (
        status == "applied" and age_s > 8,
        f"the gradient of a batch that was {age_s:.0f} s old was {status}",
    )


main(check)
