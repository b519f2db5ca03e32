"""The kind of known bug N70: a fault at a single version on one of two nodes ends the sound trainer too.

The promise (docs/reference/guarantees.md): "New versions come again once a majority of keepers and one trainer
are up", and check/promises.md, R4: no sound trainer gets an error because another failed.

What happens: two nodes train. One gets a wrong result at one version, and the same again when it repeats that
step; a step hook stands in for the faulty machine. Both trainers are dismissed with an error. N70 has this after
15 s of splits; it takes only one. In the control no step is wrong.

The cause: `Restores.on_read` (protocol/recovery/restores.py) dismisses every trainer at the first even split,
though it has just gone back to a version on which they agree.
"""

import time

from _rig import CONTROL, main, until, within


def judge(c):
    c.begin(2, checkpoint_every_s=600, grace_ms=5000, env={"MAY_BE_FAULTY": 1})
    until(60, lambda: c.held() > 30, "30 versions")
    wrong = c.held() + 40
    c.order("trainer-n0.wrong", -1 if CONTROL else wrong)
    until(60, lambda: c.held() >= wrong, "the faulty version")
    within(40, lambda: c.notes("error", "trainer-n1") or c.held("trainer-n1") > wrong + 20)
    time.sleep(1)
    errors = c.notes("error", "trainer-n1")
    said = (
        f"was ended with: {errors[0]['text'][:75]}"
        if errors
        else f"went on to version {c.held('trainer-n1')}"
    )
    return bool(errors), f"after version {wrong}, the sound trainer {said}"


main(judge)
