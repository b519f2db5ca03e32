"""A user with no token can make the dashboard take over a gigabyte of memory in a few seconds.

Promised: every queue and buffer is bounded, and the dashboard is made for a login node that has many users, where a user's
processes usually share a memory limit of a few gigabytes.

What happens: headers are read and parsed before the token is looked at. Python allows 100 of 64 KB each, parsing copies
them several times, and 64 requests are served at once.

Cause: `_Request` (watch/server.py) sets no limit on a request's size.
"""

import subprocess
import time

import psutil
from _common import *

MOST_MB = 600


def call(port, header_bytes):
    say("calling")
    held = []
    while True:
        try:
            held = [*held[-200:], socket.create_connection(("127.0.0.1", port), 1)]
            held[-1].sendall(b"GET / HTTP/1.1\r\n" + (b"A: " + b"x" * header_bytes + b"\r\n") * 98)
        except OSError:
            pass
        time.sleep(0.005)


def peak_mb(process, port, header_bytes, seconds):
    peak, stop_at = 0, time.monotonic() + seconds
    with stranger(call, port, header_bytes) as other:
        hear(other)
        while time.monotonic() < stop_at and peak < 2 * MOST_MB:
            peak = max(peak, process.memory_info().rss >> 20)
            time.sleep(0.05)
    return peak


def check():
    with workplace() as place:
        subprocess.run(headrace_command("init", place / "run"), check=True, capture_output=True)
        dashboard = psutil.Popen(
            headrace_command("dashboard", place / "run", "--port=0"), stdout=subprocess.PIPE, text=True
        )
        try:
            port = int(dashboard.stdout.readline().rpartition(":")[2].partition("/")[0])
            control, attacked = peak_mb(dashboard, port, 10, 3), peak_mb(dashboard, port, 65000, 15)
        finally:
            dashboard.kill()
            dashboard.communicate()
    return (
        attacked > MOST_MB,
        f"the dashboard reached {attacked} MB under long headers, and {control} MB under short ones",
    )


main(check)
