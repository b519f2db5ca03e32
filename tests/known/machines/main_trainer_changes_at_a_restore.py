"""After the run has gone back to a checkpoint, another trainer is the main one, though the first lives and trains on.

Promise: "Each version names one *main* trainer ... It stays the same for as long as that process lives, however long it
validates or hangs" (docs/guides/habits.md). Scripts are told to open their files when `is_main` first comes true.

What happens: one spike overflows the weights, and the run goes back. No process has died, paused or been cut off. From
then on `is_main` is true in another trainer, which opens the log or the writer that the first still has open, and
knows nothing of the best loss that the first has saved.

Cause: `Coordinator._propose_restore` (protocol/round/coordinator.py) makes a `Decision` with no `main`, so
`_choose_main` (annotation.py) starts afresh and takes the lowest id among the next version's contributors.

Control: no spike.
"""

import time

from _rig import CONTROL, main, until


def judge(c):
    c.begin(1, keepers=1, checkpoint_every_s=2)
    ids = lambda: {n["name"]: n["id"] for n in c.notes("start")}
    for number in range(1, 12):  # ids are random, and the role stays by chance if the first has the lowest
        c.trainer("n0", number)
        until(60, lambda: f"trainer-n0-{number}" in c.contributors(), "a new trainer to contribute")
        if ids()[f"trainer-n0-{number}"] < ids()["trainer-n0-0"]:
            break
        c.kill(f"trainer-n0-{number}")
    else:
        until(0, lambda: False, "a trainer with a lower id")
    mains = lambda since: sorted({n["name"] for n in c.notes("version", since=since) if n["main"]})
    time.sleep(2)
    before, since = mains(0), time.time()
    for _ in range(0 if CONTROL else 3):
        c.order("trainer-n0-0.spike")
        until(
            30,
            lambda: any(not n["finite"] for n in c.notes("version", since=since)),
            "the weights to overflow",
        )
        until(
            30, lambda: any(n["how"] == "load" for n in c.notes("version", since=since)), "the run to go back"
        )
        time.sleep(3)
        if mains(since) != before:
            break
        since = time.time()
    time.sleep(3)
    since = time.time()
    until(30, lambda: "trainer-n0-0" in c.contributors(since), "the first trainer to contribute")
    time.sleep(1)
    return (
        mains(since) != before,
        f"the main trainer was {before}, and is now {mains(since)}; the first is alive and contributes",
    )


main(judge)
