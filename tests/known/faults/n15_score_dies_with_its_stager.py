"""N15. A held-out score that is not yet durable is lost if its trainer and its stager die together.

Promise: `Ledger.held_out_losses` has the whole series.

What happens, in the simulator: a node dies as its trainer's score arrives. In the control the trainer lives.

Cause: the score travels in the stager's next event batch, and only the trainer keeps a copy.
"""

from _rig import CONTROL, main


def check(top):
    from headrace.core.messages import EvalLoss
    from tests.protocol.script import story

    with story(waits={"held_out_share": 0.3, "evaluate_every": 5}) as run:
        version = run.next(EvalLoss, sender="trainer-1").message.version
        run.restart("stager-1", *([] if CONTROL else ["trainer-1"]))
        run.wait(8)
        scores = run.close_and_audit().ledger.held_out_losses()
    taken = sum(
        len(part.span)
        for each in run.site.truth.evaluations
        if each.version == version
        for part in each.parts
    )
    recorded = sum(each.samples for each in scores if each.version == version)
    return recorded < taken, f"version {version} was scored on {taken} samples, and the ledger has {recorded}"


main(check)
