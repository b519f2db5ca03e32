"""`headrace tensorboard --watch` keeps the held-out loss of a wrong step, after a late majority has overruled it.

Promised (bug 364): a version's held-out loss is that of its weights.
Happens: in the simulator, one trainer of three takes a wrong step during a cut, and scores it. The leader's curves are given to TensorBoard's writer before and after the other two overrule it.
The chart drops the point, and the event file keeps it.
Cause: watch/scalars.py only appends. An event file can take back only all that follows a step, under every tag, and some tags go by the simulation's steps.
`control`: the files are written afresh after the overruling, as by running the command again.
"""

import contextlib
import io
import sys
from unittest.mock import patch

import _tools as tools

EVERY = 40


def judge(scratch):
    from tests.protocol.test_late_vote import go_wrong_alone, heal

    from headrace.core.metrics import MetricsHistory
    from headrace.watch.panels import curves
    from headrace.watch.scalars import Scalars
    from tests.protocol.script import KEEPERS, story
    from tests.protocol.test_last_score import live_samples
    from tests.simulator import replicas
    from tests.watch.test_history import scalars

    def overview():
        history = MetricsHistory.unpack(run.site.posts[run.leader].program.leader._metrics.pack())
        seen = {"live": True, "version": run.version, "committed": run.committed, "curves": curves(history)}
        seen |= {"samples": {"dropped": {}}, "trainer_states": {}, "rates": {}}
        return seen | {"blocks": {"points": []}, "map": {"steps": [], "shares": []}}

    with (
        contextlib.redirect_stdout(io.StringIO()),
        story(waits={"held_out_share": 0.3, "evaluate_every": EVERY}) as run,
        patch.object(replicas, "_check_wrong_state"),
    ):
        run.train(5)
        for node in "node-1", "node-2":
            run.cut(node, ["node-0", *KEEPERS])
        run.wait(6)
        loop = run.loop("trainer-0")
        run.until("the next is evaluated", lambda: loop.driver.version % EVERY == EVERY - 1, 20)
        wrong = go_wrong_alone(run)
        run.until("it is scored", lambda: all(live_samples(run, wrong)))
        before = overview()
        heal(run, "node-1", "node-2")
        run.until("it is overruled", lambda: run.restores, 20)
        run.wait(1)
        after = overview()
    with contextlib.closing(Scalars(scratch)) as writer:
        for seen in [after] if "control" in sys.argv else [before, after]:
            writer.add_overview(seen)
    scored = [version for version, _ in scalars(scratch).get("loss/held_out", [])]
    return wrong in scored, f"version {wrong} was overruled, and TensorBoard has scores of {scored}"


if __name__ == "__main__":
    tools.main(judge)
