"""A trainer that exits while its stager is gone ends with a traceback and status 1, though its version is saved.

The promise (docs/reference/training.md): "`close()`, or exiting, waits until the trainer's version is committed
[...]. It raises `HeadraceError` if the commit does not come [...] or if that version was undone or outvoted. A
process that was exiting then has status 1. [...] With no stager [...] it leaves with a warning." And "A signal
handler may call `close`, or exit."

What happens: two nodes have trained for a minute. One is taken away: its stager is killed, and its trainer gets
SIGTERM, whose handler calls `sys.exit(0)`. The other node goes on, and a later version is committed. The exiting
trainer then logs "Leaving the run failed: cannot schedule new futures after interpreter shutdown", and has status
1, which tells its launcher that training was lost. In the control the handler calls `close` first, and it has 0.

The cause: `check_saved` (trainer/loop/ending.py) reads the ledger when the trainer may have missed a restore. At
exit that runs in `Closer._close_at_exit`, after `concurrent.futures` has shut down, and `ClaimsBuilder.decode`
(ledger/decoding.py) hands over 256 segments, or 4 MB of them, to a `ThreadPoolExecutor`. `Facts.seal`
(ledger/facts.py) has one too. A trainer whose version was undone gets the same traceback, in place of the advice to save it.
"""

import signal
import time

from _rig import CONTROL, CannotTell, main, until


def judge(c):
    c.begin(2, checkpoint_every_s=10, env={"JUST_EXIT": "" if CONTROL else "1"})
    until(150, lambda: len(list((c.run / "keeper-0" / "segment").iterdir())) > 256, "the ledger to grow")
    committed = c.status()["committed"]
    until(30, lambda: c.status()["committed"] > committed, "a commit")
    time.sleep(1)
    c.order("trainer-n0.slow")  # so that the signal finds it computing
    time.sleep(1)
    c.kill("stager-n0")
    c.signal(signal.SIGTERM, "trainer-n0")
    code = c.processes["trainer-n0"].wait(120)
    held, ledger = c.notes("terminated")[0]["version"], c.ledger()
    if ledger.committed < held or not ledger.versions()[held].survives:
        raise CannotTell(f"version {held} is not saved")
    errors = [line.partition("ERROR ")[2] for line in c.log("trainer-n0").splitlines() if "ERROR " in line]
    said = f', after "{errors[0]}"' if errors else ""
    return (
        code != 0,
        f"version {held} is in checkpoint {ledger.committed}; its trainer exited with {code}{said}",
    )


main(judge)
