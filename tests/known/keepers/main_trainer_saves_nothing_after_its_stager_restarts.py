"""A script that saves `if trainer.is_main` just after a `break` saves nothing if its stager has restarted.

The promise (docs/guides/habits.md): the main trainer stays the same for as long as that process lives.

What happens: the run's only trainer leaves its loop. Its stager is killed, as it might be in a last validation,
and is started again. `is_main` is false from then on, and no other trainer has the role. It is true again after
`close()`. In the control the stager lives.

The cause: the lease ends with the link (`holds_lease`, trainer/loop/link.py), and a trainer dials again only
within its own calls. `is_main` is none, and has no answer for "not known yet".
"""

from _rig import CONTROL, HEADRACE, ROLES, main, until, within


def judge(c):
    import torch

    import headrace

    c.init()
    c.keeper(0)
    c.start("feeder", [*HEADRACE, "feeder", c.run], HEADRACE_NODE="sim")
    c.start("simulation", [*ROLES, "simulate"], HEADRACE_NODE="sim")
    c.stager("n0")
    model = torch.nn.Linear(8, 1)
    trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 1e-3), run=c.run, node="n0")
    for batch in trainer.batches(16):
        (loss := model(batch["x"]).square().mean()).backward()
        trainer.step(loss)
        if trainer.is_main:
            break
    if not CONTROL:
        c.kill("stager-n0")
        c.stager("n0")
        until(60, lambda: c.status()["lost_processes"], "the new stager")
    is_main = within(10, lambda: trainer.is_main)
    trainer.close()
    return not is_main, f"is_main was {is_main} after the loop, and {trainer.is_main} after close()"


main(judge)
