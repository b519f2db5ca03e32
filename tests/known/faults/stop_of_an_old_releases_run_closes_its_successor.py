"""3039. `headrace stop` on an ended run's directory closes another run, if an earlier release began both.

Promise: a command acts on the run whose directory it is given.

What happens: two stored runs of earlier releases, with the same id, get one secret and one address, as if the second had been begun
from the first's files. The second is resumed, and `stop` on the first closes it. In the control they share no secret.

Cause: neither has a founding, so `_is_a_successor` (ledger/source.py) goes by the count of closes alone.
"""

import shutil
import sys

from _rig import CONTROL, command, launch, main, must, status, until

from headrace.core.settings.run import Run


def check(top):
    from tests.stored.test_runs import HERE, unpack

    (old, _), (new, _) = unpack("format-0-closed", top / "old"), unpack("format-1-closed", top / "new")
    if not CONTROL:
        shutil.copy(old / "secret", new)
    must(command("move", new, "--keepers", *Run.open(old).config.run.keepers))
    simulation = [sys.executable, str(HERE / "simulate.py"), "2000", "5000", "0.1"]
    training = [sys.executable, str(HERE / "train.py"), str(top / "first.pt")]
    launch(new, "--ranks=2", simulation=simulation, training=training)
    until(
        lambda: (seen := status(new)).get("phase") == "running" and seen.get("trainers"),
        "the live run to train",
    )
    code, _ = command("stop", old)
    phase = status(new)["phase"]
    return phase != "running", f"`stop` on the ended run exited with {code}, and the live one is {phase}"


main(check)
