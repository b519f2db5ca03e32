"""A stager that reads of the close on disk exits without dismissing its trainers, so each of them fails.

The promises (docs/protocol.md, I16): "A run closes at a committed version, and every trainer is told. [...] A stager
dismisses its trainers before it ends"; and check/promises.md, R4: no sound trainer gets an error because another
process failed. Known bug N63 has this error only for a trainer that sees no keeper's directory. This one sees it.

What happens: five nodes have used up all samples, and all hold the last version. One node is cut off, the simulation
ends, and the run closes at that very version. The node's stager finds that in the keeper's directory, and exits with 0.
Its trainer has no gradient outstanding, and holds the final model bit for bit. Yet its loop raises "The run closed
without this trainer", so whatever follows the loop is not run, and its status of 1 fails a launcher's whole job. In
the control it is the trainer that misses the close, by a pause, and its loop ends well.

The cause: `serve` (stager/service.py) gives `CloseDetector.watch` its own `end`, which only stops the loop. So
`Stager._end`, and with it `Trainers.dismiss_all`, is never called. `StagerLink._connect` (trainer/loop/link.py) then
raises, where a dismissed trainer would go through `Closer.take_final_version`, and read the final version from disk.
"""

import signal
import time

from _rig import CONTROL, CannotTell, main, until

TRAINER = "trainer-n2-0"


def judge(c):
    c.begin(5, keepers=1, replay_share=0.0)
    c.order("quiet")
    until(60, lambda: not c.made_at(time.time() - 3) and c.held(TRAINER) == c.held(), "training to rest")
    if CONTROL:
        c.signal(signal.SIGSTOP, TRAINER)
    else:
        c.cut(["n2"], [node for node in c.machines if node != "n2"])
    c.order("end")
    until(60, lambda: not c.is_alive("keeper-k0"), "the close")
    c.mend()
    c.signal(signal.SIGCONT, TRAINER)
    if (final := c.status()["committed"]) != c.held(TRAINER):
        raise CannotTell("the run closed at a later version")
    until(90, lambda: not c.is_alive(TRAINER), "the trainer's end")
    status, errors = c.processes[TRAINER].returncode, [n["text"] for n in c.notes("error", TRAINER)]
    return (
        status != 0,
        f"the run closed at version {final}; a trainer that holds it ended with status {status} {errors}",
    )


main(judge)
