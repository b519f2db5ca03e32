"""An attached run that is away while some hundred members pass never hears of them, and calls them `waiting`.

Promise (docs/guides/several-models.md): what the feeder has no room for "is dropped for that run alone, as `lagged`".
That run gets an open range only "If a feeder dies while a run's keepers are away, or over 8 MB of records wait for
them". docs/guides/ensembles.md: `status` and `Ledger.members()` "give each member's state and samples".

What happens: the attached run is paused while 350 members of 16 samples finish on one node. No process dies, and the
records are some tens of kB. Afterwards its ledger lacks most of those members' samples, calls others `lost`, and the
closed run lists over 200 members as `waiting` or `running`.

Cause: feeder/outlets.py `Outlets._tick` ends a run's outlet once over MOST_LEFT_RINGS (256) rings wait for its
keepers, and `Feeder.abandon` throws its records away, though the rings could go and the records stay.

The control ends the pause after 100 members.
"""

import signal
import time
from collections import Counter

import numpy as np
from _rig import CONTROL, is_ordered, main, note, offer, setting, until

MEMBERS, DRIVERS, AWAY_FROM, AWAY_FOR = 560, 4, 60, 100 if CONTROL else 350


def members():
    import headrace

    note("ready")
    until(60, lambda: is_ordered("go"), "the order")
    for member in range(setting("FIRST", 0), MEMBERS, DRIVERS):
        with headrace.Producer(member=member, rank=0) as out:
            for step in range(2):
                time.sleep(0.1)
                offer(out, step, "state", x=np.ones((8, 64), "f4"))


def judge(run):
    run.init(simulation__ranks=MEMBERS, simulation__ranks_per_member=1)
    run.services()
    run.trainers([0], BATCH=128, QUIET=1)
    run.attach("other", BATCH=128, QUIET=1)
    for first in range(DRIVERS):
        run.program(f"driver-{first}", "s0", members, FIRST=first, HEADRACE_LOCAL_RANKS=DRIVERS)
    until(
        60, lambda: len(run.notes("ready")) == DRIVERS and run.status("other").get("feeders"), "the drivers"
    )
    run.order("go")
    until(60, lambda: len(run.notes("put")) >= 2 * AWAY_FROM, "the first members")
    run.signal(signal.SIGSTOP, "other")
    until(90, lambda: len(run.notes("put")) >= 2 * (AWAY_FROM + AWAY_FOR), "the next members")
    run.signal(signal.SIGCONT, "other")
    until(120, lambda: not (run.is_alive("other") or run.is_alive("keeper-0")), "both runs to close")
    ledger, offered = run.ledger("other"), sum(put["offered"] for put in run.notes("put"))
    states, totals = dict(Counter(each.state for each in ledger.members())), ledger.totals()
    return states != {"finished": MEMBERS} or totals["offered"] != offered or "lost" in totals["dropped"], (
        f"all {MEMBERS} members finished, with {offered} samples; the closed attached run has the members {states}, "
        f"{totals['offered']} samples, the drops {totals['dropped']} and {len(ledger.open_ranges())} open ranges"
    )


main(judge)
