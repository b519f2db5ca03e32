"""With a short update log, a pause of one second of the sound node still lets a wrong step into the model (N16).

The promise (docs/reference/guarantees.md, P3): a replica that goes wrong later is never summed, copied or saved.

What happens: two nodes train, and the update log holds eight updates, as it does by default for a model of 32 MB. The
sound node, stager and trainer, is paused for a second. Meanwhile the other gets one version wrong, twice alike; a
step hook stands in for the faulty machine. No commit is due for seconds. The sound trainer loads the wrong weights
as a snapshot, and they are committed. In the control the log is long, and the step is undone.

The cause: the updates that the sound trainer lacks have left the log, so `needing_snapshot`
(protocol/replica/node.py) has it overwrite the only sound state with one that rests on one node's word.
"""

import signal
import time

from _rig import CONTROL, CannotTell, main, until


def judge(c):
    c.begin(
        2,
        checkpoint_every_s=10,
        update_log_mb=256 if CONTROL else 0.3,
        env={"MAY_BE_FAULTY": 1, "WIDTH": 1000},
    )
    until(60, lambda: c.held() > 30, "30 versions")
    c.signal(signal.SIGSTOP, "stager-n1", "trainer-n1")
    c.order("trainer-n0.wrong", wrong := c.held() + 3)
    time.sleep(1)
    until(3, lambda: c.held() > wrong + 8, "more versions than the log holds")
    c.signal(signal.SIGCONT, "stager-n1", "trainer-n1")
    if not any(n["largest"] > 100 for n in c.notes("version", "trainer-n0")):
        raise CannotTell("no step was wrong")
    until(30, lambda: c.status()["committed"] > wrong, "a commit")
    ledger = c.ledger()
    bias = ledger.state_dict()["bias"].max().item()
    return bias > 100, f"checkpoint {ledger.committed} has a bias of {bias:.2f}, where a wrong step adds 1000"


main(judge)
