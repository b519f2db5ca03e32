"""N15. A held-out score is lost if it is still being computed at the close.

Promise (docs/guides/evaluation.md): `Ledger.held_out_losses` has the whole series.

What happens, in the simulator: a trainer's score comes 8 s after the run began to close.
The run has closed without it, and the ledger lacks it. In the control it comes after 1 s.

Cause: a stager waits for an evaluation only for `lost_after_s`, or three batches' time.
"""

from _rig import CONTROL, main

from headrace.core.messages import EvalLoss
from headrace.core.records import Phase


def check(top):
    from tests.protocol.script import story

    with story(waits={"held_out_share": 0.3, "evaluate_every": 1}) as run:
        run.next(EvalLoss, sender="trainer-1")
        versions = []
        score = run.hold(EvalLoss, lambda each: versions.append(each.version) or True, sender="trainer-1")
        run.until("it has evaluated", lambda: score.caught)
        run.stop(drain=False)
        run.until("the run is closing", lambda: run.pointer.phase is Phase.CLOSING)
        run.wait(1.0 if CONTROL else 8.0)
        score.release()
        run.wait(1.0)
        ledger = run.close_and_audit().ledger
        taken = [each for each in run.site.truth.evaluations if each.version == versions[0]]
        scored = sum(len(part.span) for each in taken for part in each.parts)
        recorded = sum(each.samples for each in ledger.held_out_losses() if each.version == versions[0])
    return (
        recorded < scored,
        f"version {versions[0]} was scored on {scored} samples, and the ledger has {recorded}",
    )


main(check)
