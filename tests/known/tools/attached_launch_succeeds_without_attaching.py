"""An attached run whose launcher ended in the drain does not attach at its next launch, which exits with 0.

Promise: O1: "Exits with 0 only if the simulation ended normally or was stopped on request, and a gradient was
applied", and "In a directory that has a run already, resume it" (`headrace run --help`). M6: a run may attach at
any time.

What happens: an attached run is stopped, and its launcher is interrupted while it drains. The same `headrace run
--attach` is given again, while the simulation goes on. It only finishes the old close, trains on nothing, says
"Finished" and exits with 0. A run with its own simulation is closed and then opened again.

Cause: `LocalRun._launch_if_open` (launch/local.py) finishes an earlier close first only if `spec.ranks` is set, and
an attached run has none.

Control: the launcher is interrupted with no stop before.
"""

from _rig import *  # noqa: F403


def check(top):
    first, wide, notes = top / "first", top / "wide", top / "notes"
    init(first, checkpoint_every_s=1)
    launch(first, END=99999, STEP_S=0.1, COMPUTE_S=0.02)
    until(lambda: status(first).get("live"), "the first run")
    attached = launch(wide, "--attach", first, simulation=[], COMPUTE_S=0.2)
    until(lambda: status(wide).get("committed", 0) > 10, "a commit")
    if not CONTROL:
        must(command("stop", wide, "--no-wait"))
    attached.terminate()  # which it takes as it does Ctrl-C
    attached.wait(60)
    attached = launch(wide, "--attach", first, simulation=[], COMPUTE_S=0.02, NOTES=notes)
    until(lambda: served(notes, fresh=True) or attached.poll() is not None, "fresh samples, or an exit")
    verdict = json.loads(must(command("status", wide, "--json")))["verdict"]["headline"]
    got = len(served(notes, fresh=True))
    return not got and attached.poll() == 0, (
        f"the second launch trained on {got} fresh samples, and its exit status is {attached.poll()}, with the "
        f"verdict {verdict!r}, while the first run is {status(first)['phase']}"
    )


main(check)
