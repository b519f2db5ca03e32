"""How a bridge tells the launcher that it must not be killed just now.

An SST writer answers a new reader only as it ends its next step. If the reader has gone by then the writer
crashes, and if only its connection is kept open the writer waits for ever. So a bridge that has called must
see the answer. It shows that in its process's name, which the launcher can read however the bridge was
wrapped. This is a module of its own because the launcher may not import the bridge's dependencies.
"""

import ctypes
import signal
from collections.abc import Iterator
from contextlib import contextmanager

JOINING = b"sst-joining"  # transport/process_tree.py, which imports nothing of ours, has it too
ENDS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)
PR_SET_PDEATHSIG, PR_GET_PDEATHSIG, PR_SET_NAME, PR_GET_NAME = 1, 2, 15, 16


@contextmanager
def joining() -> Iterator[list[int]]:
    """Inside, whatever would end this process is put off, but for SIGKILL from others and SIGALRM.

    It yields the signals that have been put off so far.
    """
    prctl, caught = ctypes.CDLL(None).prctl, list[int]()
    name, at_parents_death = ctypes.create_string_buffer(16), ctypes.c_int()
    prctl(PR_GET_NAME, name, 0, 0, 0)
    prctl(PR_GET_PDEATHSIG, ctypes.byref(at_parents_death), 0, 0, 0)
    heeded = [end for end in ENDS if signal.getsignal(end) != signal.SIG_IGN]  # nohup ignores SIGHUP
    former = {end: signal.signal(end, lambda number, _: caught.append(number)) for end in heeded}
    prctl(PR_SET_PDEATHSIG, signal.SIGTERM if at_parents_death else 0, 0, 0, 0)
    prctl(PR_SET_NAME, JOINING, 0, 0, 0)
    try:
        yield caught
    finally:
        prctl(PR_SET_NAME, name, 0, 0, 0)
        prctl(PR_SET_PDEATHSIG, at_parents_death, 0, 0, 0)
        for end, handler in former.items():
            signal.signal(end, handler)
        for number in caught:
            signal.raise_signal(number)
