"""On a keeper's own machine, `headrace tensorboard` of a finished run deletes the scalars that it had, and fails.

The promises: "For every version's own, run the command again once the run has finished" (docs/watching.md),
whose views work "on a finished run wherever a keeper's directory is in sight". A mistake gives one sentence
that names the fix (docs/api.md).

What happens: a run has three keepers and no shared file system, as in docs/guides/machines.md. The scalars are
written while it is live. After the close the command is given again, where one keeper's directory is. It
removes the earlier events, writes an empty file, and exits with 2, advising `--close 1`, an option that it does
not have. `headrace status` works there. With `control`, all three directories are in sight.

The cause: `write_scalars` (watch/scalars.py) makes `Scalars`, which unlinks the earlier files, before it calls
`Ledger.open`, with neither `close` nor `at_hand`, though the watcher has just read that same ledger.
"""

import shutil

from _rig import CONTROL, HEADRACE, CannotTell, command, init, main, must, run_arguments, start, status, until


def losses_in(directory):
    from tensorboard.backend.event_processing.event_accumulator import EventAccumulator

    events = EventAccumulator(str(directory), {"scalars": 0}).Reload()
    return len(events.Scalars("loss/training")) if "loss/training" in events.Tags()["scalars"] else 0


def check(top):
    run = top / "run"
    init(run, "127.0.0.1:7400,127.0.0.1:7410,127.0.0.1:7420")
    launcher = start([*HEADRACE, *run_arguments(run)], top / "log", END=10**6, FINISH=top / "finish")
    until(lambda: status(run).get("version", 0) > 50, "training")
    must(command("tensorboard", run))
    before = losses_in(run / "tensorboard")
    (top / "finish").touch()
    if launcher.wait(120) or not before:
        raise CannotTell("the run failed, or had no scalars")
    for index in () if CONTROL else (1, 2):  # they are on other machines
        shutil.move(run / f"keeper-{index}", top)
        shutil.move(run / f"reached-{index}.json", top)
    must(command("status", run))
    code, said = command("tensorboard", run)
    after = losses_in(run / "tensorboard")
    print(said)
    return (
        after < before,
        f"{before} losses were written while live; the second command exits with {code} and leaves {after}",
    )


main(check)
