"""N39. A run that was attached late is scored on other steps than the first, so their losses cannot be compared.

Promise (docs/guides/several-models.md): "The same held-out steps."

What happens: a run is attached once the first has scored some steps. At the end, `status` lists the two losses side
by side, and they cover different steps.

Cause: an attached run gets only what is put after it joined, and the first is scored on all that it holds out.
"""

from _rig import SIMULATE, TRAIN, CannotTell, main, status, until

import headrace

SETTINGS = {"training": {"held_out_share": 0.2, "evaluate_every": 4}}


def check(top):
    env = {"END": "100000", "FINISH": str(top / "finish")}
    with headrace.LocalRun(
        top / "first", simulation=SIMULATE, training=TRAIN, settings=SETTINGS, env=env
    ) as one:
        until(lambda: status(top / "first").get("held_out_steps"), "the first run's score")
        with headrace.LocalRun(top / "other", attach=top / "first", training=TRAIN) as two:
            until(lambda: status(top / "other").get("held_out_steps"), "the attached run's score")
            (top / "finish").touch()
            one.wait(60), two.wait(60)
    first, other = (run["held_out_steps"] for run in headrace.overview(top / "first")["runs"])
    if not (first and other):
        raise CannotTell("a run has no score")
    return first[0][0] != other[0][0], f"the first run's loss is on steps {first}, and the other's on {other}"


main(check)
