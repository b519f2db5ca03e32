"""What the leader tells stagers that pack their batches (stager/samples/packing.py).

With a heavy tail of sizes, each one's guess at the mean is a tenth off, so they share one. And a sample that
takes longer than a batch holds everybody up, so such samples wait for a *long round*, and go together.

That comes once half of the trainers would have one. To wait for all would make a version of a few samples,
each of which would weigh as much as hundreds do in any other.
"""

from statistics import fmean

from headrace.core.messages.status import GradientStatus, PackingStatus
from headrace.protocol.round.heavy import MOST_WEIGHED

LONG_SHARE = 0.5  # of the trainers


def choose_packing(statuses: list[GradientStatus]) -> tuple[float, float]:
    """A sample's mean bytes, and the time of the next round if that is to be long. Each may be 0."""
    weighed = statuses[:: -(-len(statuses) // MOST_WEIGHED) or 1]
    packing: list[PackingStatus] = [each.packing for each in weighed if each.packing]
    if not packing:
        return 0.0, 0.0
    is_due = fmean(each.long_share for each in packing) >= LONG_SHARE or any(each.is_due for each in packing)
    return fmean(each.sample_bytes for each in packing), max(each.long_s for each in packing) * is_due
