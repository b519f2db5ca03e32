"""A retrain throws away every sample that a stager has as a copy, even where that copy is the only one left.

Promise: of the samples that a retrain undoes, "Those that are still in a reservoir, or were carried over, are served
again, and then count as used", and until then "a close saves them" (docs/guides/recovery.md). "If the new training is
worse, go back again." A node's death costs only "The samples that only it had" (docs/guides/long-runs.md).

What happens: each of two stagers crashes once, well apart, and gets copies from the other. Every early step is still
replayed, and `status` has nothing forgotten. Then `headrace retrain --from scratch` empties both reservoirs of all
those steps. The new model is never given one of them, and none is saved. They are gone for good, also for a return to
the abandoned checkpoint. By the code, one node that joins and the loss of the first do the same.

Cause: `UndoneSamples._sort` (stager/samples/undone.py) lets a copy go, "since that one has the original". Nothing asks
whether the giver is still alive, or has since evicted it.

Control: no stager crashes.
"""

import psutil
from _rig import *  # noqa: F403

EARLY = 100


def check(top):
    init(run := top / "run", checkpoint_every_s=2)
    plan = f"put 0 {EARLY - 1} 0; await {top / 'go'}; put {EARLY} 9999 0"
    launcher = launch(
        run,
        "--stagers",
        2,
        "--trainers",
        2,
        PLAN=plan,
        ROWS=8,
        STEP_S=0.1,
        NOTES=top / "notes",
        COMPUTE_S=0.03,
    )

    def early_steps(since):
        rows = rows_in(top / "notes")[since:]
        return {mark[0] for row in rows for mark in row["marks"] if mark[0] < EARLY}

    def train_for(batches):
        before = len(rows_in(top / "notes"))
        until(lambda: len(rows_in(top / "notes")) > before + batches, "training")
        return early_steps(before)

    until(lambda: len(early_steps(0)) == EARLY, "the early steps")
    (top / "go").touch()
    for name in () if CONTROL else ("stager-0", "stager-1"):
        train_for(100)
        for each in psutil.Process(launcher.pid).children(recursive=True):
            if each.status() != "zombie" and "stager" in each.cmdline() and not each.children():
                if name in (each.environ().get("HEADRACE_NODE"), *each.cmdline()):
                    each.kill()
        time.sleep(12)
    replayed, forgotten = train_for(300), status(run)["forgotten"]
    if forgotten or len(replayed) < 0.3 * EARLY:
        raise CannotTell(
            f"before the retrain, {len(replayed)} early steps were replayed, and {forgotten} forgotten"
        )

    version = int(re.search(r"version (\d+)", must(command("retrain", run, "--from", "scratch")))[1])
    train_for(600)
    must(command("stop", run))
    launcher.wait(60)
    rows = [row for row in rows_in(top / "notes") if row["version"] >= version]
    again = {mark[0] for row in rows for mark in row["marks"] if mark[0] < EARLY}
    kept = {step for step, _, _ in saved(run) if step < EARLY}
    return len(again) < len(replayed) / 2, (
        f"{len(replayed)} of the first {EARLY} steps were being replayed, with nothing forgotten; after the retrain "
        f"{len(again)} were served, and {len(kept)} saved; status has forgotten = {status(run)['forgotten']}"
    )


main(check)
