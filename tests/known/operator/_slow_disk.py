"""`_slow_disk.py FILE COMMAND...` runs the command, and delays each of its syncs by the seconds that FILE holds just then.

Children are covered too, so a keeper's etcd is. It needs x86-64.
"""

import ctypes
import fcntl
import os
import socket
import struct
import sys
import threading
import time

FSYNC, FDATASYNC, SECCOMP, ALLOW, NOTIFY = 74, 75, 317, 0x7FFF0000, 0x7FC00000


def answer(listener, number):
    try:
        time.sleep(float(open(sys.argv[1]).read() or 0))
    except OSError:
        pass
    try:
        fcntl.ioctl(listener, 0xC0182101, struct.pack("QqiI", number, 0, 0, 1))  # go on with the call
    except OSError:
        pass


here, there = socket.socketpair()
if not (first := os.fork()):
    if os.fork():
        os._exit(0)
    here.close()
    listener = socket.recv_fds(there, 1, 1)[1][0]
    import select

    (poll := select.poll()).register(listener, select.POLLIN)
    while poll.poll()[0][1] & select.POLLIN:
        try:
            fcntl.ioctl(listener, 0xC0502100, call := bytearray(80))
        except OSError:
            continue
        threading.Thread(
            target=answer, args=(listener, struct.unpack_from("Q", call)[0]), daemon=True
        ).start()
    os._exit(0)
os.waitpid(first, 0)
rules = [(0x20, 0, 0, 0), (0x15, 2, 0, FSYNC), (0x15, 1, 0, FDATASYNC), (6, 0, 0, ALLOW), (6, 0, 0, NOTIFY)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *rule) for rule in rules))
listener = ctypes.CDLL(None).syscall(SECCOMP, 1, 8, struct.pack("HP", len(rules), ctypes.addressof(code)))
assert listener >= 0
socket.send_fds(here, [b"x"], [listener])
os.execvp(sys.argv[2], sys.argv[2:])
