"""N15. A held-out score is lost if its stager dies before it is durable.

Promise: `Ledger.held_out_losses` has the whole series.

What happens, in the simulator: a stager is killed as its trainer's score arrives. The control kills none.

Cause: the score travels in the stager's next event batch, and nobody else keeps it.
"""

from _rig import CONTROL, main


def check(top):
    from headrace.core.messages import EvalLoss
    from tests.protocol.script import story

    with story(waits={"held_out_share": 0.3, "evaluate_every": 5}) as run:
        version = run.next(EvalLoss, sender="trainer-1").message.version
        if not CONTROL:
            run.restart("stager-1")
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
