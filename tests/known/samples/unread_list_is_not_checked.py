"""A wrong value does not raise if it lies in the part of a list that the deadline leaves unread.

Promised: a wrong argument raises at once.

What happens: a list of 40 million numbers ends with `None`. The put returns, and reports its samples as dropped for
the deadline. Nothing wrong reaches a trainer. The control has a short list, which raises.

Cause: to find the value, `put` would have to read on past its deadline.
"""

import sys

import _common as common

import headrace
from headrace.launch.rundir import create_run


def check(tmp):
    create_run(tmp, {"simulation": {"deadline_ms": 50}})
    values = [0.5] * (10 if "control" in sys.argv else 40_000_000)
    values.append(None)
    with headrace.Producer(tmp, rank=0) as out:
        try:
            receipt = out.put(0, x=[values])
        except TypeError as error:
            return 0, f"the put raised: {error}"
    return 1, f"the put did not raise, and dropped {receipt.dropped}"


common.main(check)
