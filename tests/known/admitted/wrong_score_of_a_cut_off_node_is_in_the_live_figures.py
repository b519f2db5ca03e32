"""`headrace status` pools an outvoted replica's held-out loss with the sound ones', if its stager missed the vote.

Promised (bug 364): a version's held-out loss is that of its weights.
Happens: in the simulator, one trainer of three takes a wrong step and evaluates it. Its stager is then cut off for a second, while the others go on.
The live figure includes that score until a later version is evaluated. The ledger leaves it out.
Cause: stager/eval_buffer.py files a score whose version's digest it never heard, and protocol/log_state.py keeps no digests to compare it with.
`control`: the stager's links hold, so it hears of the vote late, and drops the score.
"""

import contextlib
import io
import sys

import _tools as tools

EVERY = 40


def judge(_):
    from headrace.core.messages import Assignment, EvalLoss
    from tests.protocol.script import story

    waits = {"held_out_share": 0.3, "evaluate_every": EVERY}
    with contextlib.redirect_stdout(io.StringIO()), story(waits=waits) as run:
        truth, loop = run.site.truth, run.loop("trainer-1")
        run.until("the next is evaluated", lambda: loop.driver.version == EVERY - 1, 20)
        news = run.hold(
            Assignment,
            lambda each: each.decision.version > EVERY or (each.decision.version == EVERY and each.state),
            to="stager-1",
        )
        run.spoil_next_update("trainer-1")
        run.next(EvalLoss, sender="trainer-1")
        run.wait(1)
        if "control" not in sys.argv:
            run.break_links("stager-1")
        news.release()
        run.wait(2)
        scored = [each for each in truth.evaluations if each.version == EVERY]
        sound = sum(len(part.span) for each in scored if each.state not in truth.wrong for part in each.parts)
        live = run.site.posts[run.leader].program.leader.commit_log.log_state.scores[EVERY]
        assert any(each.state in truth.wrong for each in scored)
    return (
        live.samples != sound,
        f"the live loss is over {live.samples} samples, of which sound replicas scored {sound}",
    )


if __name__ == "__main__":
    tools.main(judge)
