"""A bridge with a `--writer` stands where the simulation would, so SIGUSR1 and SIGUSR2 are the writer's.

The bridge outlives them, and the writer gets each once: some senders signal every process of a job, and
others only the one that they started. ADIOS2 holds the interpreter while it waits for a step, so no handler
could pass them on in time. But Python notes each on a pipe at once. This module, run as a program, reads
that pipe. Its own signals show whether the sender has reached everybody.
"""

import os
import signal
import subprocess
import sys
import time

from headrace.transport import process_tree

SIGNALS = (signal.SIGUSR1, signal.SIGUSR2)
WITNESS_S = 0.5  # for a sender to get round to all the processes, and for a shell to die


def outlive() -> None:
    for number in SIGNALS:
        if signal.getsignal(number) != signal.SIG_IGN:  # which the writer must inherit
            signal.signal(number, lambda *_: None)
            signal.siginterrupt(number, False)


def pass_on_to(writer: int) -> None:
    """From now until this process ends."""
    reading, writing = os.pipe()
    os.set_blocking(writing, False)
    signal.set_wakeup_fd(writing, warn_on_full_buffer=False)
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, SIGNALS)
    try:
        subprocess.run([sys.executable, "-P", "-m", __name__, str(writer)], stdin=reading, check=False)
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)
        os.close(reading)


def _follow(writer: int) -> None:
    first = [each for each in process_tree.trees_of([writer], "") if each.pid == writer]
    if os.fork():  # so that the bridge has nobody to wait for
        return
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    while noted := os.read(0, 1):
        if noted[0] in SIGNALS and not signal.sigtimedwait(noted, WITNESS_S):
            _signal_tree(first, noted[0])


def _signal_tree(told: list[process_tree.ProcessStat], number: int) -> None:
    """A shell that dies of the signal has not passed it on, so its children get it from here."""
    tree = process_tree.trees_of([each.pid for each in told], "")
    while told:
        process_tree.terminate(told, number)
        time.sleep(WITNESS_S)
        parents = {each.pid: each.parent for each in process_tree.trees_of([each.pid for each in tree], "")}
        children = [each for each in tree if each.parent in {one.pid for one in told}]
        told = [each for each in children if parents.get(each.pid, each.parent) != each.parent]


if __name__ == "__main__":
    _follow(int(sys.argv[1]))
