"""Keepers whose etcds get a few thousandths of a core make no version.

The promise: new versions come once a majority of keepers and one trainer are up.

The etcds are stopped most of the time, as on starved cores. In the control they are left alone.

The likely cause: etcd's heartbeats, the keepers' probes and the handshakes after each missed deadline use up all
of that time, and a call is given up after 5 s.
"""

import random
import time

import psutil
from _rig import CONTROL, main

RUNS_S, STOPPED_S = 0.001, 0.15


def judge(c):
    def terms():
        return sum(c.log(f"keeper-{k}").count("In charge") for k in range(3))

    c.begin(1, keepers=3)
    etcds = [] if CONTROL else [p for p in psutil.Process().children(recursive=True) if p.name() == "etcd"]
    began, before = time.time(), terms()
    while time.time() < began + 35:
        for etcd in random.sample(etcds, min(1, len(etcds))):
            etcd.resume()
            time.sleep(RUNS_S)
            etcd.suspend()
        time.sleep(STOPPED_S)
    versions = len(c.notes("version", since=began + 5))
    return not versions, f"{versions} versions in the last 30 s, and {terms() - before} changes of leader"


main(judge)
