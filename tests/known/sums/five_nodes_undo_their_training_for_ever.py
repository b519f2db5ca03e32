"""With five nodes, a step that differs on every trainer is never refused, and undoes the training again and again.

The promise (check/promises.md, V15): "replicas that split evenly end in an error". docs/troubleshooting.md has two
errors for a step hook that "gives other bits on each trainer", and says what to change.

What happens: an `after_step` hook draws from Python's `random` at every 50th version, as one that restarts dead
units might. With up to four nodes (the control) each trainer raises "An update is not reproducible" the first
time. With five, no trainer gets an error or a warning, and `status` has no error. At each such version the run
goes back to its last commit, and then trains on to the next. So most of what it trains is undone, for as long
as the simulation runs. (N6 has the loss from one split; this is that it never ends, and that nobody is told why.)

The cause: with over four nodes replicas keep no copy (`Vote.terms`, protocol/round/vote.py), so no digest is ever
computed twice, and `Vote.is_split` stays false however many differ. `Restores.on_read`
(protocol/recovery/restores.py) dismisses trainers only if it is true, and nothing asks for copies after a vote
that was stuck on rival digests.
"""

from _rig import CONTROL, main, until

TIMES = 4


def judge(c):
    c.begin(4 if CONTROL else 5, grace_ms=2000, env={"SHAKE_EVERY": 50})

    def restores():
        return {
            n["version"]
            for n in c.notes("version")
            if n["how"] == "load" and n["version"] % 50 == 1 < n["version"]
        }

    until(150, lambda: c.notes("error") or len(restores()) >= TIMES, "an error, or the fourth restore")
    if errors := c.notes("error"):
        return False, f"after {len(restores())} restores, a trainer raised: {errors[0]['text'][:60]}"
    error, undone = c.status()["error"], c.undone()
    return not error, (
        f"the run went back {TIMES} times and undid {len(undone)} of {c.held()} versions; "
        f"no trainer has an error, and that of status is {error}"
    )


main(judge)
