"""The trainers have died, and `headrace retrain` with the mended script undoes all training since the last commit.

Promise: "If every trainer dies ... nothing is undone", with a table of exceptions that has no retrain with the same
hyperparameters; and `--from latest`, the default, begins with "the weights, moments and schedule as they are at that
moment" (docs/guides/recovery.md). When every trainer keeps failing, "you can mend the script, or retrain with another"
(docs/reference/commands.md).

What happens: the stager has every update since the commit, and the new trainer has the same model and optimizer. The
run goes back to the commit all the same, within seconds. The samples of those versions are `rolled_back`, and, unlike those
that a retrain undoes, are not served again. The command says only that the new training has taken over.

Cause: a retrain's trainer is a candidate, and never counts as blank, so `Replays.begin` finds nobody who can load, and
`Restores.on_read` (protocol/recovery/restores.py) restores.

Control: the same script is started as a plain trainer.
"""

import re
import subprocess
import time

from _rig import CONTROL, HEADRACE, main, until


def judge(c):
    c.begin(1, keepers=1, checkpoint_every_s=300)
    until(60, lambda: c.held() >= 80, "80 versions")
    c.kill("trainer-n0-0")
    held, said = c.held(), ""
    time.sleep(1)
    if CONTROL:
        c.trainer("n0", 1)
    else:
        command = subprocess.Popen(
            [*HEADRACE, "retrain", c.run],
            env=c.env,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        value = re.search(r"HEADRACE_RETRAIN=(\S+)", command.stdout.readline() + command.stdout.readline())[1]
        c.trainer("n0", 1, HEADRACE_RETRAIN=value)
        said = command.communicate(timeout=90)[0].strip()
    until(60, lambda: "trainer-n0-1" in c.contributors(), "the new trainer to contribute")
    time.sleep(3)
    c.order("end")
    until(90, lambda: not any(map(c.is_alive, c.processes)), "the run to close")
    ledger = c.ledger()
    undone = sum(not each.survives for each in ledger.versions() if 0 < each.version <= held)
    return (
        undone > 0,
        f"{undone} of {held} versions were undone, with the drops {ledger.totals()['dropped']}. {said}",
    )


main(judge)
