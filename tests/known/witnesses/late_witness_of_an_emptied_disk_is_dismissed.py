"""A keeper comes back with an empty disk, and the only node that holds the run's weights is sent away.

The promises: "No keeper takes charge from an etcd that is behind ... what a live process was told"
(docs/protocol.md, I1); a version number names one bit pattern (P3); "Each role exits with 0 once the run has
closed" (docs/reference/commands.md).

What happens: the lone keeper's machine, which also trains, comes back with an empty disk (run.toml and secret), while the
other nodes are paused. Nobody stops the run, or begins a new one. The restarted trainer's first weights are
committed as version 0. The other node then wakes, with the trained weights, and is dismissed. The run goes on from
nothing with no `error`. In the control nothing is paused, and the keeper refuses to lead.

The cause: `Testimony.is_of_another_run` takes any commit for proof of a new run, but first weights are committed
as soon as any trainer attaches.
"""

import shutil
import signal
import time

from _rig import CONTROL, main, until, within


def judge(c):
    c.begin(2, checkpoint_every_s=1)
    committed = until(90, lambda: (n := c.status()["committed"]) > 200 and n, "200 versions")
    far = [] if CONTROL else ["feeder", "stager-n1", "trainer-n1"]
    c.signal(signal.SIGSTOP, *far)
    c.kill("keeper-0", "stager-n0", "trainer-n0")
    time.sleep(1)
    (empty := c.folder / "new-disk").mkdir()
    for name in "run.toml", "secret":
        shutil.copy(c.run / name, empty)
    c.run, c.env["HEADRACE_RUN"] = empty, str(empty)
    began = time.time()
    c.keeper(0)
    c.stager("n0")
    c.trainer("n0")
    until(
        90, lambda: c.notes("version", "trainer-n0", since=began) or error(c), "first weights, or a refusal"
    )
    c.signal(signal.SIGCONT, *far)
    if said := within(20, lambda: error(c)):
        return False, said
    codes = {name: c.processes[name].poll() for name in far}
    return True, (
        f"commit {committed} has become {c.status()['committed']}, with no error; exits: {codes}; "
        f"the trainer says {[n['text'] for n in c.notes('error', 'trainer-n1')]}"
    )


def error(c):
    import headrace

    try:
        return c.status()["error"]
    except headrace.HeadraceError:
        return ""


main(judge)
