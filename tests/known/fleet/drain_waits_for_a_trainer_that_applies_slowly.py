"""A drain waits for one batch in the hands of a trainer that was sent every update, and applies them slowly.

Its `on_version` takes 4 s. In the control that trainer is stopped outright, which is the worse fault.
"""

import signal
import time

from _rig import CONTROL, main, until, within


def judge(c):
    c.begin(3, keepers=1, checkpoint_every_s=600, env={"PUT": 64})
    if CONTROL:
        c.signal(signal.SIGSTOP, "trainer-n2-0")
    else:
        (c.folder / "trainer-n2-0.hook").write_text("4")
    time.sleep(4)
    c.order("end")
    until(60, lambda: c.status()["phase"] != "running", "the drain")
    closed = within(50, lambda: c.status()["phase"] in ("closing", "closed"))
    status, idle_s = c.status(), time.time() - c.made_at()[-1]
    return not closed, (
        f"{status['phase']} {idle_s:.0f} s after version {c.held()}; the slow trainer has {c.held('trainer-n2-0')}; "
        f"committed {status['committed']}; waiting for {status.get('waiting_for')}"
    )


main(judge)
