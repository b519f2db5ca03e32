import re
import signal
import socket
import subprocess
import sys
import threading

import pytest

from headrace.core.messages import Bye, Taken
from tests.transport.rig import ANY_PORT, Recorder, idle, off_loop, until


def test_timers_are_never_early(host):
    lateness = []

    def start(n):
        delay_s = 0.00013 * n
        due = host.now() + delay_s
        host.after(delay_s, lambda: lateness.append(host.now() - due))
        if n < 100:
            host.after(0, lambda: start(n + 1))

    start(1)
    until(host, lambda: len(lateness) == 100)
    assert min(lateness) >= 0


def test_no_delay_means_in_order_and_after_the_messages_that_have_arrived(host, local):
    server, seen = Recorder(), []
    link = host.dial(host.listen(local, server, limit=1), Recorder())
    link.send(Bye())
    until(host, lambda: server.messages)

    def send_then_look():
        for n in range(50):
            link.send(Taken(n))
        for name in "ab":
            host.after(0, lambda name=name: seen.append((name, len(server.messages))))

    host.after(0.002, send_then_look)
    until(host, lambda: seen)
    assert seen == [("a", 51), ("b", 51)]


def test_a_link_that_never_runs_dry_lets_the_others_through(host):
    class Flood(Recorder):
        def on_message(self, link, message, payload):
            flooder.send(Bye())

    flooder = host.dial(host.listen(ANY_PORT, Flood(), limit=1), Recorder())
    flooder.send(Bye())
    idle(host, 0.05)
    server = Recorder()
    host.dial(host.listen(ANY_PORT, server, limit=1), Recorder()).send(Taken(1))
    until(host, lambda: server.messages)
    assert server.messages == [Taken(1)]


def test_an_exception_ends_the_run_and_nothing_runs_after_it(host):
    ran = []
    host.after(0, lambda: 1 / 0)
    host.after(0, lambda: ran.append(True))
    with pytest.raises(ZeroDivisionError):
        host.run()
    assert not ran


def test_a_receivers_own_os_error_is_not_taken_for_a_broken_link(host):
    class Faulty(Recorder):
        def on_message(self, link, message, payload):
            raise ConnectionResetError("mine")

    host.dial(host.listen(ANY_PORT, Faulty(), limit=1), Recorder()).send(Bye())
    with pytest.raises(ConnectionResetError, match="mine"):
        idle(host, 30)


def test_work_runs_on_another_thread_and_its_exception_ends_the_run(host):
    assert off_loop(host, threading.get_ident) != threading.get_ident()
    with pytest.raises(ZeroDivisionError):
        off_loop(host, lambda: 1 / 0)


def test_a_descriptor_is_watched_until_unwatched(host):
    near, far = socket.socketpair()
    read = []
    with near, far:
        host.watch(near.fileno(), lambda: (read.append(near.recv(1)), host.unwatch(near.fileno())))
        far.send(b"ab")
        until(host, lambda: read)
        idle(host, 0.01)
    assert read == [b"a"]


SERVICE = """
import logging, pathlib
from headrace.core.settings.config import Config
from headrace.transport.host import RealHost
from headrace.transport.logs import start_logging
from headrace.core.settings.run import Run
start_logging("stager", "node%7")
host = RealHost(Run(pathlib.Path(), Config(), b"secret"))
host.after(0, lambda: logging.getLogger("headrace.stager").info("up"))
try:
    host.run()
finally:
    print("cleaned up")
"""


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT])
def test_a_service_logs_who_it_is_and_unwinds_on_a_signal(number):
    pipe = subprocess.PIPE
    with subprocess.Popen([sys.executable, "-c", SERVICE], stdout=pipe, stderr=pipe, text=True) as service:
        line = service.stderr.readline()
        service.send_signal(number)
        assert service.communicate(timeout=60) == ("cleaned up\n", "")
    assert service.returncode == 128 + number
    assert re.fullmatch(r"[-\d]+ [:.\d]+ stager node%7 INFO up\n", line)
