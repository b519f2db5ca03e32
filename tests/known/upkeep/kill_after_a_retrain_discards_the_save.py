"""After a retrain, a stager that restarts throws the whole last save away, and the next close deletes it.

Promise: "All training nodes die at once, or the job is killed without a close: The steps since the last close are
forgotten. The last save is loaded again" (docs/guides/long-runs.md). After a retrain, samples that "were carried
over are served as fresh again" (docs/guides/recovery.md).

What happens: the first job saves steps 0 to 19. In the second, `headrace retrain --from scratch` serves them all
again, and that is committed. Then the job is killed and launched again. The sound save is on the disk, but none of
it is loaded: steps 0 to 19 are never replayed again, and the next close deletes the only copy of them.
`carry_over_errors` is empty.

Cause: `Heir.take` (stager/past/heir.py) drops every saved block whose `used_in` a retrain has undone. The file has
the version of the first use, so that holds for the whole file, even where the samples have been used again since.
`SampleFiles.load` still sets `is_loaded`, so `CarryOver._tell` lets the next save replace it.

Control: no retrain.
"""

from _rig import *  # noqa: F403


def check(top):
    import headrace

    run, second, third = top / "run", top / "second", top / "third"
    init(run, checkpoint_every_s=1)
    must(job(run, END=20))
    saved = len(headrace.SavedSamples(run))
    launcher = start(
        [*HEADRACE, *run_arguments(run)], top / "log", FIRST=20, END=9999, STEP_S=0.2, NOTES=second
    )
    until(lambda: sum(step < 20 for step, _ in served(second)) > 100, "replays of the first job")
    if not CONTROL:
        must(command("retrain", run, "--from", "scratch"))
        until(lambda: sum(step < 20 for step, _ in served(second, fresh=True)) >= saved, "their second use")
    time.sleep(5)  # several commits
    kill(launcher)
    time.sleep(1)
    must(job(run, FIRST=10000, END=10040, STEP_S=0.2, NOTES=third))
    steps = [step for step, _ in served(third)]
    past, left = (
        sum(step < 20 for step in steps),
        sum(each["@id"].step < 20 for each in headrace.SavedSamples(run)),
    )
    return not past or not left, (
        f"the first job saved {saved} samples; after the kill, {past} of {len(steps)} served were of those, and "
        f"{left} are still on disk; carry_over_errors = {status(run)['carry_over_errors']}"
    )


main(check)
