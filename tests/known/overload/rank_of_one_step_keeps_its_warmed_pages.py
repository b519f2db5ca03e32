"""N106. A rank that puts only one step keeps its warmed pages until it closes.

Promise (docs/reference/guarantees.md): memory that is not needed goes back.

What happens: a rank of 200 MB puts 1 kB and lives on. 20 s later its ring still has all that its feeder warmed. The
control puts as much twice a second.

Cause: a rank gives memory back only within its puts, from its second step on (producer/room.py).
"""

import time

from _rig import CONTROL, Run, main, memory, until


def check(top):
    run = Run(top, simulation__ranks=1)
    run.keeper(), run.service("feeder", "s"), run.service("stager", "t")
    until(lambda: run.status().get("open_feeders"), "the feeder")
    plan = {
        "at": time.time() + 6,
        "seconds": 60,
        "puts": "[('x', 4, 256)]",
        "wait": "0.5" if CONTROL else "60",
    }
    rank = run.rank(0, "s", own_bytes=200 << 20, **plan)
    until(lambda: run.notes("rank"), "a put")
    time.sleep(20)
    held = sum(memory(rank)[1])
    return held > 8, f"the ring holds {held} MB"


main(check)
