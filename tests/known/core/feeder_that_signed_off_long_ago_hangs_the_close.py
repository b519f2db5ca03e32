"""A feeder that signed off at SIGUSR1 some minutes earlier, and still runs, keeps the run from ever closing.

The promise (R5, R12, D16, O6; docs/reference/commands.md): "A feeder exits when the run closes." At SIGUSR1 it signs off,
and may be ended once `open_feeders` no longer counts it. `Feeder.leave` says: "Until the feeder is ended, it goes on
relaying for others."

What happens: no fault. One of two ranks finishes, and its feeder gets SIGUSR1. 2,000 segments later, which is about nine
minutes with the default settings, `open_feeders` counts it again. When the simulation ends, the run stays `closing` for as
long as that feeder lives. `stop --patience-s 0` does not help, and `waiting_for` is empty.

The cause: `LogState.forget_the_long_gone` (protocol/log/log_state.py) drops the account of a feeder that still reports.
`Admission._on_reports` (keeper/flow/admission.py) then opens a new one, which is live. The feeder never signs off twice, and
`Shutdown._on_progress` (protocol/run/shutdown.py) waits for every live account.

It takes four to six minutes, since the 2,000 segments are no setting. Control: the run ends after 200.
"""

import signal
import time

from _rig import CONTROL, main, until, within


def judge(c):
    def segment():
        return max(int(path.name[:10]) for path in (c.run / "keeper-0/segment").glob("0*"))

    c.begin(1, keepers=1, sims=2, checkpoint_every_s=0.01, env={"PUT": 8, "COMPUTE_S": 0.03})
    c.order("rank-s1.end")
    until(20, lambda: not c.is_alive("rank-s1"), "a rank to finish")
    c.signal(signal.SIGUSR1, "feeder-s1")
    until(20, lambda: c.status().get("open_feeders") == 1, "its feeder to sign off")
    since, began = segment(), time.time()
    until(700, lambda: time.sleep(1) or segment() > since + (200 if CONTROL else 2120), "the run to go on")
    went_on_s, counted = time.time() - began, c.live()["open_feeders"]
    c.order("end")
    until(60, lambda: c.status().get("phase") in ("closing", "closed"), "the drain")
    closed = within(30, lambda: c.status().get("phase") == "closed")
    if not closed:
        c.command("stop", "--patience-s", "0", "--no-wait")
        closed = within(10, lambda: c.status().get("phase") == "closed")
    status = c.status()
    return not closed, (
        f"{went_on_s:.0f} s after one of two feeders had signed off, open_feeders was {counted}; after the simulation's "
        f"end the run is {status['phase']}, and waiting_for is {status.get('waiting_for')}"
    )


main(judge)
