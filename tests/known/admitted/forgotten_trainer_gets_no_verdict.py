"""A trainer whose stager died gets an error and no verdict, if many others have had gradients applied since.

Promised (P5): a trainer is told what became of its gradient.
Happens: a gradient is applied, and its stager dies before it can say so. By the time that it is back, the log state has
forgotten that trainer. It remembers 8,192, which is made 2 here.
Cause: protocol/log_state.py, `LogState.verdict`, has only what it remembers. The ledger has the answer, and the leader does not read it.
"""

import contextlib
import io
from unittest.mock import patch

import _tools as tools

from headrace.core.messages import Verdict
from headrace.protocol import log_state
from tests.protocol.script import story


def judge(_):
    with (
        contextlib.redirect_stdout(io.StringIO()),
        story() as run,
        patch.object(log_state, "MAX_TRAINERS_REMEMBERED", 2),
    ):
        decision, version = run.catch_decision(), run.version + 1
        run.kill("stager-2")
        decision.release()
        run.train(3)
        if "trainer-2" not in run.contributors(version):
            raise tools.CannotTell("the gradient was not applied")
        run.start("stager-2")
        told = lambda: run.seen(Verdict, lambda verdict: verdict.version == version, to="trainer-2")
        run.until("it is answered", lambda: run.errors or told())
        if run.errors:
            return True, f"its gradient is in version {version}, and it was told: {run.errors.pop()}"
    return False, f"it was told that its gradient is in version {version}"


tools.main(judge)
