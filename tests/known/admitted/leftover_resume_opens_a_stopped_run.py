"""A keeper that is always started with `--resume`, and dies just after the close, opens the run again.

Promised: a run that `headrace stop` has closed stays closed until it is launched anew.
Happens: a lone keeper has written the close on its disk, and is killed before it exits with 0. Its service starts it again with
the same command line, and the run is open. In the control it is killed a moment earlier, when only etcd has the close.
Cause: its files and its command line are those of a resume that is meant (journal/bugs/bug-342-*.md).
"""

import sys

import _tools as tools

from headrace.core.records import Phase
from tests.protocol.script import story


def judge(_):
    with story(keepers=1) as run:
        run.stop()
        holder = run if "control" in sys.argv else run.site.platters[0]
        run.until("it has closed", lambda: holder.pointer and holder.pointer.phase is Phase.CLOSED, 20)
        run.site.resuming = True
        run.restart("keeper-0")
        run.wait(5.0)
        opened = run.pointer.term > 1 and any(
            each.term > 1 and each.phase is Phase.RUNNING for each in run.site.truth.pointers
        )
    return opened, "the run was opened again" if opened else "the run stayed closed"


tools.main(judge)
