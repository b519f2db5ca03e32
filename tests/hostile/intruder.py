"""Becomes the user `nobody`, and tells what it could get at. Started by root, with its task as JSON."""

import codecs
import http.client
import json
import os
import pwd
import select
import socket
import ssl
import sys
import time
from contextlib import suppress

from headrace.transport.handshake import Handshake


def read_files(paths):
    """The contents of those that it can open."""
    contents = {}
    for path in paths:
        with suppress(PermissionError, FileNotFoundError), open(path, "rb") as file:
            contents[path] = ""
            with suppress(OSError):
                contents[path] = file.read(1 << 20).decode("latin-1")
    return contents


def dial_with_the_key(addresses, key):
    """Those that let it finish a handshake."""
    admitted = []
    for address in addresses:
        with socket.socket(socket.AF_UNIX) as sock, suppress(ConnectionError):
            sock.connect("\0" + address[1:])
            handshake = Handshake(sock, bytes.fromhex(key))
            handshake._check_user = lambda: None
            list(handshake.dial(want_fd=True))
            admitted.append(address)
    return admitted


def ask_etcd(addresses):
    """Those that answer, with or without TLS."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    answered = []
    for address in addresses:
        for connection in (
            http.client.HTTPConnection(address),
            http.client.HTTPSConnection(address, context=context),
        ):
            with suppress(OSError, http.client.HTTPException):
                connection.request("GET", "/version")
                if connection.getresponse().status == 200:
                    answered.append(address)
    return answered


def to_dial(family, address):
    return address.replace("@", "\0", 1) if family == socket.AF_UNIX else tuple(address)


def send_datagrams(addresses):
    """The Unix sockets that take one, and the UDP ports that answer one."""
    taken = []
    for family, address in addresses:
        with socket.socket(family, socket.SOCK_DGRAM) as sock, suppress(OSError):
            sock.sendto(b"?" * 100, to_dial(family, address))
            if family == socket.AF_UNIX or select.select([sock], [], [], 0.5)[0]:
                taken.append(address)
    return taken


def call(addresses, patience_s):
    """Those that keep a caller who says nothing, or that serve one who asks for a page."""
    calls, let_in = {}, []
    for family, address in addresses:
        for words in b"", b"GET /overview.json?token=known HTTP/1.0\r\n\r\n":
            with suppress(OSError):
                sock = socket.socket(family)
                sock.connect(to_dial(family, address))
                sock.sendall(words)
                calls[sock] = address
    while calls and (ready := select.select(list(calls), [], [], patience_s)[0]):
        for sock in ready:
            answer = b""
            with suppress(OSError):
                answer = sock.recv(4096)
            let_in += [calls[sock]] * (b" 200 OK" in answer)
            if not answer:
                del calls[sock]
    return [*let_in, *calls.values()]


def flood(address, count):
    """Calls from many addresses of loopback. It returns once the first has been pushed out."""
    calls = [
        socket.create_connection(address, None, (f"127.0.{n // 200}.{n % 200 + 1}", 0)) for n in range(count)
    ]
    calls[0].recv(1)


def hold_names(names):
    """Binds them, and stays until it is killed."""
    held = [socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) for _ in names]
    for sock, name in zip(held, names, strict=True):
        sock.bind(name)
    print(flush=True)
    time.sleep(120)


def squat(addresses, visits, patience_s):
    """Listens in the place of a role that is down. For each address, the bytes of each visit."""
    listeners = {
        socket.create_server("\0" + address[1:], family=socket.AF_UNIX): address for address in addresses
    }
    heard = {address: [] for address in addresses}
    give_up_at = time.monotonic() + patience_s
    while min(map(len, heard.values())) < visits and time.monotonic() < give_up_at:
        for listener in select.select(list(listeners), [], [], 1)[0]:
            with listener.accept()[0] as visitor:
                heard[listeners[listener]].append(len(visitor.recv(4096)))  # descriptors come only with bytes
    return heard


if __name__ == "__main__":
    name, arguments = json.loads(sys.stdin.read())
    codecs.lookup("idna")  # the interpreter's own files may be out of reach afterwards
    nobody = pwd.getpwnam("nobody")
    os.setgroups([])
    os.setgid(nobody.pw_gid)
    os.setuid(nobody.pw_uid)
    print(json.dumps(globals()[name](*arguments)))
