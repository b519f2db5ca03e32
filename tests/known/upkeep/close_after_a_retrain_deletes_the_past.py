"""An orderly close soon after a retrain saves almost nothing of the past, and deletes the save that had it.

Promise: after a retrain, samples "that are still in a reservoir, or were carried over, are served as fresh again"
(docs/guides/recovery.md). "At an orderly close ... each stager saves a uniform draw", and "the last save is deleted
only once the new one is whole" (docs/guides/long-runs.md).

What happens: the first job saves steps 0 to 19. In the second comes `headrace retrain --from scratch`, and soon
after it a close (`headrace stop`, as at a time limit). There is no fault. Only the few samples that had been served
again are saved. The others are all still in the stager's memory and would fit, but are left out, the save counts as
whole, and the earlier one is deleted. `status` shows nothing as forgotten and no error. The next job gives the few
that are left the weight of all, so it learns them by heart. Going back to the abandoned checkpoint does not bring
the others back.

Cause: `SampleFiles.save` (stager/past/files.py) draws from the reservoirs alone, while `UndoneSamples.follow`
(stager/samples/undone.py) has taken the blocks out of them. `Giver.on_message` heeds `is_refilling`; the save
does not.

Control: no retrain.
"""

from _rig import *  # noqa: F403


def check(top):
    import headrace

    run, second = top / "run", top / "second"
    init(run, checkpoint_every_s=1)
    must(job(run, END=20, ROWS=256, COMPUTE_S=0))
    saved = len(headrace.SavedSamples(run))
    launcher = start(
        [*HEADRACE, *run_arguments(run)],
        top / "log",
        FIRST=20,
        END=9999,
        STEP_S=0.5,
        COMPUTE_S=0.2,
        NOTES=second,
    )
    until(lambda: sum(step < 20 for step, _ in served(second)) > 50, "replays of the first job")
    if not CONTROL:
        must(command("retrain", run, "--from", "scratch"))
        until(lambda: sum(step < 20 for step, _ in served(second, fresh=True)) > 50, "their second use")
    must(command("stop", run, "--patience-s", 3))
    must((launcher.wait(60), (top / "log").read_text()))
    left, figures = sum(each["@id"].step < 20 for each in headrace.SavedSamples(run)), status(run)
    return left < 0.9 * saved, (
        f"the first job saved {saved} samples, and {left} of them are left after the second's orderly close; "
        f"forgotten = {figures['forgotten']}, carry_over_errors = {figures['carry_over_errors']}"
    )


main(check)
