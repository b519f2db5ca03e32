"""An image with bad sectors: a read of one fails until it is written again, as on a real disk.

Run as a program (`IMAGE VIEW`), it serves IMAGE at the file VIEW through FUSE. The offsets of the bad 4 KB
sectors are read from IMAGE.bad whenever that file appears.
"""

import ctypes
import errno
import os
import struct
import sys
from pathlib import Path

FORGET, GETATTR, OPEN, READ, WRITE, STATFS, RELEASE, FSYNC, FLUSH, INIT, INTERRUPT = (
    2,
    3,
    14,
    15,
    16,
    17,
    18,
    20,
    25,
    26,
    36,
)
MOST_BYTES, SECTOR = 1 << 17, 4096


def serve(image, view):
    data, channel, bad = os.open(image, os.O_RDWR), os.open("/dev/fuse", os.O_RDWR), set()
    options = f"fd={channel},rootmode=100000,user_id=0,group_id=0".encode()
    if ctypes.CDLL(None).mount(b"none", os.fsencode(view), b"fuse", 0, options):
        sys.exit("cannot mount")
    size, news = os.fstat(data).st_size, Path(f"{image}.bad")
    while request := os.read(channel, MOST_BYTES + SECTOR):
        _, code, unique = struct.unpack_from("IIQ", request)
        error, body = 0, b""
        if news.exists():
            bad |= {int(word) for word in news.read_text().split()}
            news.unlink()
        if code in (FORGET, INTERRUPT):
            continue
        if code == INIT:
            body = struct.pack("IIIIHHI", 7, 23, 0, 1 << 5, 16, 12, MOST_BYTES).ljust(64, b"\0")
        elif code == GETATTR:
            body = struct.pack(
                "QII6Q10I",
                3600,
                0,
                0,
                1,
                size,
                size // 512,
                0,
                0,
                0,
                0,
                0,
                0,
                0o100600,
                1,
                0,
                0,
                0,
                SECTOR,
                0,
            )
        elif code == OPEN:
            body = struct.pack("QII", 0, 1, 0)  # with no cache
        elif code in (READ, WRITE):
            _, offset, nbytes = struct.unpack_from("QQI", request, 40)
            hit = {each for each in bad if offset - SECTOR < each < offset + nbytes}
            if code == WRITE:
                bad -= hit
                body = struct.pack("II", os.pwrite(data, request[80 : 80 + nbytes], offset), 0)
            elif hit:
                error = errno.EIO
            else:
                body = os.pread(data, nbytes, offset)
        elif code == STATFS:
            body = bytes(80)
        elif code not in (RELEASE, FSYNC, FLUSH):
            error = errno.ENOSYS
        os.write(channel, struct.pack("IiQ", 16 + len(body), -error, unique) + body)


if __name__ == "__main__":
    serve(*sys.argv[1:])
