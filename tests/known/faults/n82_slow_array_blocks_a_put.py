"""N82. An argument with a slow `__array__` holds a put past its deadline.

Promise (P1): all of a rank's calls for a step take at most 500 ms.

What happens: a put of ten lazy arrays, each of which takes 0.2 s to read, converts them all, though the deadline
has passed after the second. In the control they take no time.

Cause: a put converts every argument (producer/gather.py), and looks at the clock only afterwards.
"""

import time

import numpy as np
from _rig import CONTROL, init, main

import headrace


class Lazy:
    slept_s = 0.0

    def __array__(self, dtype=None, copy=None):
        time.sleep(nap_s := 0 if CONTROL else 0.2)
        Lazy.slept_s += nap_s
        return np.ones((32, 8), "f4")


def check(top):
    init(top / "run")
    with headrace.Producer(top / "run") as out:
        began = time.monotonic()
        receipt = out.put(0, **{f"x{n}": Lazy() for n in range(10)})
        took_s = time.monotonic() - began
    return min(took_s, Lazy.slept_s) > 0.5, f"the put took {took_s:.2f} s, and kept {receipt.kept} of 32"


main(check)
