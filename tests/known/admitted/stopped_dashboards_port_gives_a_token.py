"""Whoever takes a stopped dashboard's port gets a token that opens the next dashboard's metrics.

Promised: without the secret nobody gains anything, "even by taking a stopped process's port"; every request needs the token.
Happens: a scraper goes on sending the token that it was set up with. A stranger listens on the port while the dashboard is
down, and later reads `/metrics` with what it heard.
Cause: watch/server.py speaks plain HTTP, so a scraper cannot tell who listens, and `metrics_token` lasts as long as the run.
"""

import contextlib
import re
import socket
import subprocess
from http.client import HTTPConnection

import _tools as tools

import headrace


@contextlib.contextmanager
def dashboard(directory, port=0):
    """Yields its port, and the token that it prints for Prometheus."""
    with tools.Processes() as processes:
        command = [*tools.HEADRACE, "dashboard", directory, "--port", port]
        said = ""
        for line in processes.start(command, stdout=subprocess.PIPE, text=True).stdout:
            if token := re.search(r"bearer token (\w+)", said := said + line):
                yield int(re.search(r"127\.0\.0\.1:(\d+)", said)[1]), token[1]
                return
    raise tools.CannotTell(f"the dashboard printed no token: {said}")


def scrape(port, token):
    connection = HTTPConnection("127.0.0.1", port, timeout=20)
    connection.request("GET", "/metrics", headers={"Authorization": f"Bearer {token}"})
    return connection


def judge(scratch):
    with headrace.LocalRun(scratch / "run"):
        with dashboard(scratch / "run") as (port, token):
            if (answers := [scrape(port, t).getresponse().status for t in (token, "guess")]) != [200, 401]:
                raise tools.CannotTell(f"the token and a guess were answered with {answers}")
        with socket.create_server(("127.0.0.1", port)) as stranger, contextlib.closing(scrape(port, token)):
            with stranger.accept()[0] as call:
                heard = re.search(r"Bearer (\w+)", call.recv(4096).decode())[1]
        with dashboard(scratch / "run", port):
            answer = scrape(port, heard).getresponse().status
    return answer == 200, f"the next dashboard answered the stranger's request for /metrics with {answer}"


tools.main(judge)
