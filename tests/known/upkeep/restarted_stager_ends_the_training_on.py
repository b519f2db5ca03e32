"""A stager that restarts during the training on never serves a batch again, though it has loaded the last save.

Promise: "Training on ignores `max_replays`, and ends early if every reservoir is lost" (docs/configuration.md). New
versions come again once keepers and a trainer are up, and restarting is all it takes (docs/reference/guarantees.md).

What happens: a run's second job trains on for 300 versions. Its stager is killed once, and `headrace run` starts
another, which loads the first job's saved samples. The trainer is alive and waits, but gets no batch. After 30 s
the run closes with most of the versions not made, and the launcher exits with 0.

Cause: as in resume_never_trains_on_its_saved_samples.py: `_awaits_a_mix` (stager/samples/serving.py).

Control: no kill.
"""

from _rig import *  # noqa: F403


def check(top):
    import psutil

    import headrace

    run, notes = top / "run", top / "notes"
    init(run, checkpoint_every_s=1)
    must(job(run, END=20))
    edit(run, train_on_versions=300)
    launcher = start(
        [*HEADRACE, *run_arguments(run)], top / "log", FIRST=20, END=25, COMPUTE_S=0.03, NOTES=notes
    )
    until(lambda: "training goes on" in (run / "logs/keeper-0.log").read_text(), "the training on")
    began = json.loads(notes.read_text().split("\n")[-2])["version"]
    time.sleep(1)
    if not CONTROL:
        children = psutil.Process(launcher.pid).children(recursive=True)
        [each for each in children if "stager" in each.cmdline()][-1].kill()
    code = launcher.wait(120)
    made = headrace.Ledger.open(run).commits()[-1][0] - began
    return made < 250, (
        f"{made} versions for 300, with {len(headrace.SavedSamples(run))} samples in the reservoir at the close; "
        f"the launcher exited with {code}"
    )


main(check)
