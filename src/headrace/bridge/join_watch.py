"""Speaks for a bridge while it joins a stream. ADIOS2 holds the interpreter then, for as long as it takes.

So this is a script, run with no site packages as `join_watch.py BRIDGE OUTPUT STREAM`. OUTPUT is the
descriptor of the file to which ADIOS2 prints. It ends when its input does.
"""

import os
import select
import signal
import sys
from itertools import count

POLL_S, POLLS_BEFORE_A_WORD = 0.25, 40
MISMATCH = b"version mismatch"


def watch(bridge: int, output: int, stream: str) -> None:
    for polls in count(1):
        if select.select([0], [], [], POLL_S)[0]:
            return
        if MISMATCH in os.pread(output, os.fstat(output).st_size, 0):
            print(
                f"The writer of {stream} has an ADIOS2 whose SST this bridge's cannot read: install the "
                "writer's version of adios2, or 2.12 for openPMD-api's wheel, and start both again.",
                flush=True,
            )
            return os.kill(bridge, signal.SIGALRM)  # no answer will ever come, and it puts other signals off
        if polls == POLLS_BEFORE_A_WORD:
            print(
                f"Waiting for the writer of {stream} to answer, which it does as it ends its next step. "
                "Ctrl-C waits for that too. Another run's writer on another node "
                "answers only a bridge that is started by `headrace guard --run THAT_RUN`.",
                flush=True,
            )


if __name__ == "__main__":
    watch(int(sys.argv[1]), int(sys.argv[2]), sys.argv[3])
