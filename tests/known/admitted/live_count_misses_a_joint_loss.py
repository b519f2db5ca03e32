"""`status` counts too few samples as lost when a simulation node and the stagers die together.

Promised: every drop is reported with its true reason, "readable during the run and after a crash" (P1).
Happens: samples are used before any count of them is filed, and their feeder and stager then die. The ledger has samples as
lost that the live totals never show. About one seed of the simulator in 160 does that, so this looks until it finds one.
Cause: protocol/losses.py works from counts, which cannot place such a sample (journal/bug-319-live-losses.md).
"""

import itertools
import time

import _tools as tools

from headrace.protocol.log_state import LogState
from tests.simulator import story
from tests.simulator.checks import Checks

FIRST_SEED, PATIENCE_S = 117, 150


def lost(seed):
    """By the live totals, and by the ledger."""
    seen, live = [], LogState()
    story.Checks = lambda site: seen.append(Checks(site)) or seen[0]
    story.simulate(seed)
    for entry in (entry for segment in seen[0].segments for entry in segment.entries):
        live.enter(entry)
    return [each["dropped"].get("lost", 0) for each in (live.figures()["samples"], seen[0].ledger.totals())]


def judge(_):
    give_up_at = time.monotonic() + PATIENCE_S
    for seed in itertools.count(FIRST_SEED):
        shown, true = lost(seed)
        if shown != true:
            return True, f"with seed {seed}, `status` has {shown} samples lost, and the ledger {true}"
        if time.monotonic() > give_up_at:
            raise tools.CannotTell(f"the counts agree in seeds {FIRST_SEED} to {seed}")


tools.main(judge)
