"""A resume that is to train on, from the saved samples alone, makes no version and exits with 0.

Promise: `train_on_versions`: "Once the stream has ended and been drained, train on the reservoirs ... for this many
versions" (docs/configuration.md). It "ends early if every reservoir is lost", and here none is.

What happens: the simulation has finished. The operator sets `train_on_versions = 100` and launches the run again, as
also after a time limit that cut the training on short. The simulation has no step left, so it opens and closes. The
stager loads the save, the trainer waits, and `status` says "Training on" for 30 s. No version is made. The run then
closes as "Finished", and `headrace run` exits with 0.

Cause: `serve` (stager/samples/serving.py) holds back a stager's first batch while `_awaits_a_mix`. That wait is
counted from when the buffer last had no fresh sample, so with none it never ends.

Control: the second job's simulation puts one step.
"""

from _rig import *  # noqa: F403


def check(top):
    import headrace

    run = top / "run"
    init(run)
    must(job(run, END=20))
    saved, before = len(headrace.SavedSamples(run)), headrace.Ledger.open(run).commits()[-1][0]
    edit(run, train_on_versions=100)
    code, said = job(run, FIRST=20, END=21 if CONTROL else 20)
    if code is None:
        raise CannotTell(f"the second job did not end: {said[-300:]}")
    made = headrace.Ledger.open(run).commits()[-1][0] - before
    return (
        made < 100,
        f"with {saved} saved samples, the resume made {made} versions for 100, and exited with {code}",
    )


main(check)
