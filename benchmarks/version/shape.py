"""Makes a few stagers behave as many do: the same rows and slices, and heartbeats as rare."""

from headrace.core import layout
from headrace.feeder import sender
from headrace.keeper.flow import admission
from headrace.protocol.run import membership
from headrace.stager import control, metrics, stager

# Each is a rate for the whole run, or a number of nodes from which something changes.
GROW_WITH_THE_RUN = (
    (membership, "STATUSES_PER_S"),
    (membership, "LARGE_GRID"),
    (stager, "EVENT_BATCHES_PER_S"),
    (metrics, "METRICS_PER_S"),
    (control, "MANY_ROWS"),
    (admission, "MIXING_TRAINERS"),
    (sender, "DIRECT_FROM_FEEDERS"),
)


def row_width(stagers: int) -> int:
    return max(4, round((stagers / 2) ** 0.5))


def force_shape(stagers: int, like: int) -> None:
    """Call it in each keeper, stager and feeder, before it starts."""
    width, cut = row_width(like), layout.cut_into_slices
    rows = -(-like // width)
    layout.cut_into_slices = lambda model, _, __, *sizes: cut(model, width, rows, *sizes)
    for module, name in GROW_WITH_THE_RUN:
        setattr(module, name, getattr(module, name) * stagers / like)
    sender.MIN_DIRECT_BYTES *= like / stagers  # a feeder's share for each stager is so much smaller
