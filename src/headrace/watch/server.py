"""The dashboard's server: one page, the overview that it draws, and the metrics.

It listens on loopback alone, and since a login node has many users, it answers nobody without the token.
An open page goes on sending its token to the port after the dashboard has stopped, when anybody may listen
there. So does Prometheus. Each start therefore makes new tokens, and Prometheus reads its own from a file.
A token that the user chose may have been seen in that way, or in `ps`, so it serves only that user's calls.
The keeper is asked at most once a second however many are watching, and not at all while nobody is.
"""

import contextlib
import ctypes
import hmac
import io
import os
import re
import secrets
import socket
import threading
import time
from collections import deque
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from importlib.resources import files
from pathlib import Path
from typing import Any
from urllib.parse import parse_qs

import msgspec

from headrace.core.errors import HeadraceError
from headrace.transport.gate import UNLESS, may_be_open
from headrace.transport.owners import can_tell, is_own_call
from headrace.watch.overview import EVERY_S, Overview, Watcher
from headrace.watch.prometheus import exposition

HOST = "127.0.0.1"
TOKEN_VARIABLE = "HEADRACE_TOKEN"
ARG_START = 45  # its field in /proc/self/stat, after the program's name
MOST_REQUESTS = 64
MOST_REQUEST_BYTES = 1 << 16  # with room for other programs' cookies for this host
POLICY = (
    "default-src 'none'; connect-src 'self'; img-src data:; "
    "style-src 'unsafe-inline'; script-src 'unsafe-inline'"
)
METRICS_TYPE = "text/plain; version=0.0.4; charset=utf-8"
REFUSAL = b"Open the address that `headrace dashboard` printed: it has the token.\n"


class Dashboard(ThreadingHTTPServer):
    request_queue_size = MOST_REQUESTS

    def __init__(self, watcher: Watcher, port: int, token: str | None = None) -> None:
        """A `token` that is given lasts beyond this start. It is secret only if it is the environment's."""
        self.token = secrets.token_hex(16)
        self.metrics_token = secrets.token_hex(16)  # opens nothing else
        self._lasting_token = token
        if token:
            _hide_from_ps(token)
            if not may_be_open() and not can_tell():
                raise HeadraceError(
                    f"This kernel does not say whose a call is: choose no lasting token {UNLESS}."
                )
        self.page = _assemble_page()
        self._watcher, self._looking = watcher, threading.Lock()
        self._seen: Overview = {}
        self._seen_at = float("-inf")
        self._requests: deque[socket.socket] = deque()  # the latest, whether or not they are still open
        try:
            super().__init__((HOST, port), _Request)
        except OSError as error:
            raise HeadraceError(
                f"Cannot listen on port {port} ({error.strerror}): pass another --port, or 0 for any."
            ) from None

    @property
    def url(self) -> str:
        return f"http://{HOST}:{self.server_port}/?token={self.token}"

    def tokens_for(self, path: str, connection: socket.socket) -> list[str]:
        tokens = [self.token, *[self.metrics_token] * (path == "/metrics")]
        if lasting := self._lasting_token:
            is_scraper = path == "/metrics" and lasting == os.environ.get(TOKEN_VARIABLE)
            tokens += [lasting] * (is_scraper or may_be_open() or is_own_call(connection))
        return tokens

    def write_metrics_token(self) -> Path:
        """Only now that the port is ours, or whoever had it would be sent the new token. Raises OSError."""
        path = self._watcher.run.directory / "logs" / f"dashboard-{self.server_port}.token"
        path.parent.mkdir(mode=0o700, exist_ok=True)
        with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "w") as file:
            file.write(self.metrics_token)
        return path

    def process_request(self, request: Any, client_address: Any) -> None:
        """Serve a connection on a thread, and drop the oldest at the limit.

        Anybody can connect without the token.
        """
        self._requests.append(request)
        if len(self._requests) > MOST_REQUESTS:
            with contextlib.suppress(OSError):
                self._requests.popleft().shutdown(socket.SHUT_RD)  # one that has asked is still answered
        super().process_request(request, client_address)

    def overview(self) -> Overview:
        with self._looking:
            if time.monotonic() - self._seen_at > 0.9 * EVERY_S:
                self._seen, self._seen_at = self._watcher.glance(), time.monotonic()
            return self._seen


class _BoundedReader(socket.SocketIO):
    """A request is read and parsed before its token is looked at."""

    _left = MOST_REQUEST_BYTES

    def readinto(self, buffer: Any) -> int | None:
        if self._left <= 0:
            raise ConnectionAbortedError("the request is too long")
        count = super().readinto(memoryview(buffer)[: self._left])
        self._left -= count or 0
        return count


class _Request(BaseHTTPRequestHandler):
    server: Dashboard
    timeout = 10

    def setup(self) -> None:
        super().setup()
        self.rfile.close()
        self.rfile = io.BufferedReader(_BoundedReader(self.connection, "rb"))

    def do_GET(self) -> None:
        path, _, query = self.path.partition("?")
        bearer = self.headers.get("Authorization", "").removeprefix("Bearer ")
        token = parse_qs(query).get("token", [bearer])[0]
        valid = self.server.tokens_for(path, self.connection)
        if not any(hmac.compare_digest(token.encode(errors="replace"), os.fsencode(each)) for each in valid):
            self._reply(HTTPStatus.UNAUTHORIZED, "text/plain", REFUSAL)
        elif path == "/" and not hmac.compare_digest(token.encode(), self.server.token.encode()):
            self._reply(HTTPStatus.SEE_OTHER, "text/plain", b"", Location=f"?token={self.server.token}")
        elif path == "/":
            self._reply(HTTPStatus.OK, "text/html; charset=utf-8", self.server.page)
        elif path == "/overview.json":
            self._reply(HTTPStatus.OK, "application/json", msgspec.json.encode(self.server.overview()))
        elif path == "/metrics":
            self._reply(HTTPStatus.OK, METRICS_TYPE, exposition(self.server.overview()))
        else:
            self._reply(HTTPStatus.NOT_FOUND, "text/plain", b"There is /, /overview.json and /metrics.\n")

    def handle(self) -> None:
        with contextlib.suppress(ConnectionError):  # a browser that gave up
            super().handle()

    def log_message(self, format: str, *args: object) -> None:
        """Requests are not logged: their addresses hold the token."""

    def _reply(self, status: HTTPStatus, kind: str, body: bytes, **headers: str) -> None:
        self.send_response(status)
        for name, value in headers.items():
            self.send_header(name, value)
        self.send_header("Content-Type", kind)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("Content-Security-Policy", POLICY)
        self.send_header("Cache-Control", "no-store")
        self.send_header("Referrer-Policy", "no-referrer")
        self.end_headers()
        self.wfile.write(body)


def _hide_from_ps(token: str) -> None:
    """Overwrites it in this process's command line."""
    option = rb"(?<=\0--token[\0=])" + re.escape(os.fsencode(token))
    with contextlib.suppress(OSError):
        line_at = int(Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()[ARG_START])
        for found in re.finditer(option, Path("/proc/self/cmdline").read_bytes()) if line_at else ():
            ctypes.memset(line_at + found.start(), ord("*"), len(found[0]))


def _assemble_page() -> bytes:
    """One document, so that the token is needed once and nothing else is fetched."""

    def read(name: str) -> bytes:
        return (files("headrace.watch") / "page" / name).read_bytes()

    style = b"<style>" + read("page.css") + b"</style>"
    script = b"<script>" + read("charts.js") + read("time.js") + read("page.js") + b"</script>"
    return read("index.html").replace(b"<!-- style -->", style).replace(b"<!-- script -->", script)
