"""Socket helpers: resolving addresses, listening, connecting, and the options that every socket gets. An
address is "host:port" or "@abstract". A stager's may go on with those of its network cards: see cards.py.
"""

import errno
import ipaddress
import os
import socket
import struct
from contextlib import suppress
from typing import Any, NamedTuple

from headrace.core.errors import HeadraceError
from headrace.core.settings.run import Run
from headrace.transport import local
from headrace.transport.keeper_addresses import keeper_addresses
from headrace.transport.tls import Stream

BACKLOG = 8192  # the kernel lowers it to net.core.somaxconn
LOCAL_BUFFER_BYTES = 4 << 20  # and this to net.core.wmem_max
_LAST_DATA_SENT = struct.Struct("44xI")  # in struct tcp_info
# probes, mss, unacked, last_ack_recv, rtt, bytes_*, notsent, min_rtt, busy_time, snd_wnd
_TCP_INFO = struct.Struct("3xB12xI4xI28xI8xI48xQQ8xII16xQ52xI")
# Linux answers the probes of a closed window only once in 500 ms, and they come ever more seldom.
CLOSED_WINDOW_SILENCE_MS = 2000
# From Linux 6.15. By default a lost packet with none behind it is sent again only after 0.2 s.
TCP_RTO_MIN_US, LEAST_RETRANSMIT_US = 45, 20_000
IP_BIND_ADDRESS_NO_PORT = 24


class TcpInfo(NamedTuple):
    in_flight: int  # bytes, about
    unsent: int
    bytes_acked: int
    bytes_received: int
    rtt_s: float
    least_rtt_s: float
    probes: int = 0  # unanswered, of those that TCP makes while it cannot send
    busy_s: float = 0.0  # for which it has had bytes to send or in flight, ever


class Endpoint(NamedTuple):
    family: socket.AddressFamily
    target: Any


def resolve(address: str, *, look_up: bool = True) -> Endpoint:
    """Turn an address into an endpoint, or raise OSError.

    Without `look_up` it never blocks, and a host must be numeric.
    """
    if address.startswith("@"):
        return Endpoint(socket.AF_UNIX, "\0" + address[1:])
    host, _, port = address.partition(",")[0].rpartition(":")
    if not port.isdecimal() or len(port) > 5 or int(port) > 65535:
        raise OSError(errno.EINVAL, "write the address as host:port")
    flags = 0 if look_up else socket.AI_NUMERICHOST
    try:
        found = socket.getaddrinfo(host.strip("[]"), int(port), type=socket.SOCK_STREAM, flags=flags)
    except ValueError:
        raise OSError(errno.EINVAL, "that is not a host's name") from None
    # Both ends must pick the same one of a name's addresses, so both prefer IPv4.
    family, _, _, _, target = min(found, key=lambda entry: entry[0] != socket.AF_INET)
    return Endpoint(family, target)


def own_address(run: Run, host: str | None) -> str:
    """What other machines call this one: its IP address on the route to the keepers, unless `host` says."""
    if host:
        return host
    loopback = None
    for keeper in keeper_addresses(run).current:
        with suppress(OSError):
            family, target = resolve(keeper)
            with socket.socket(family, socket.SOCK_DGRAM) as probe:
                probe.connect(target)  # picks a route and sends nothing
                ours = str(probe.getsockname()[0])
            if not ours.startswith("127.") and ours != "::1":
                return ours
            # This is that keeper's machine. Its name will do, if no other keeper shows us our address.
            name = keeper.rpartition(":")[0]
            loopback = name if is_own_public_name(name, target[0]) else ours
    if loopback is None:
        raise HeadraceError("No keeper in run.toml can be reached from here: correct it, or pass --host.")
    return loopback


def is_own_public_name(host: str, ip: str) -> bool:
    """Whether `host`, which resolves to `ip`, is this machine's public name and yet leads to loopback.

    Debian's and Ubuntu's /etc/hosts has it so. Other machines reach that name at another address.
    """
    return ipaddress.ip_address(ip).is_loopback and host.strip("[]") not in (ip, "localhost")


def listen(address: str) -> socket.socket:
    try:
        family, target = resolve(address)
        if family != socket.AF_UNIX and is_own_public_name(address.rpartition(":")[0], target[0]):
            target = "", target[1]  # every address
        sock = _new(family)
        try:
            sock.bind(target)
            sock.listen(BACKLOG)
        except OSError:
            sock.close()
            raise
    except OSError as error:
        fix = "stop the process that does" if error.errno == errno.EADDRINUSE else "check the address"
        raise HeadraceError(f"Cannot listen on {address} ({error.strerror}): {fix}.") from None
    return sock


def connect(endpoint: Endpoint, lost_after_s: float, source: str = "") -> socket.socket:
    """Begin to connect. Once the socket is writable, call `check_connected`."""
    sock = _new(endpoint.family)
    try:
        tune(sock, lost_after_s)
        if source:
            sock.setsockopt(socket.IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1)
            sock.bind((source, 0))
        with suppress(BlockingIOError):
            sock.connect(endpoint.target)
    except OSError:
        sock.close()
        raise
    return sock


def close(sock: Stream) -> None:
    if isinstance(sock, socket.socket) and sock.family == socket.AF_UNIX:
        local.close(sock)
    else:
        sock.close()


def reset_at_close(sock: Stream) -> None:
    """Or the peer would hear of the end only behind bytes that cannot reach it."""
    with suppress(OSError):
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


def check_connected(sock: socket.socket) -> None:
    code = sock.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
    # Dialing a free port on this machine can reach the dialing socket itself.
    if not code and sock.getpeername() == sock.getsockname():
        code = errno.ECONNREFUSED
    if code:
        raise OSError(code, os.strerror(code))


def tune(sock: socket.socket, lost_after_s: float) -> None:
    if sock.family == socket.AF_UNIX:
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, LOCAL_BUFFER_BYTES)
        return
    # The roles notice silence much sooner. This only clears away links to machines that vanished.
    give_up_s = max(20.0, 2 * lost_after_s)
    probe_s = min(int(give_up_s / 4), 3600)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, probe_s)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, probe_s)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(give_up_s * 1000))
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    resend_soon(sock)
    # BBR paces a link at the rate that it last saw, and ours are idle between bursts: it would now and then
    # spread a slice over 100 ms. Any user may choose Reno; Cubic may be barred.
    if sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16).startswith(b"bbr"):
        for algorithm in b"cubic", b"reno":
            with suppress(OSError):
                return sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, algorithm)


def resend_soon(sock: socket.socket) -> None:
    with suppress(OSError):
        sock.setsockopt(socket.IPPROTO_TCP, TCP_RTO_MIN_US, LEAST_RETRANSMIT_US)


def unanswered_s(sock: Stream) -> float:
    """The age of a TCP connection that we never wrote to, with its time in the listener's queue."""
    info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_DATA_SENT.size)
    return float(_LAST_DATA_SENT.unpack(info)[0] / 1000)


def tcp_info(sock: Stream) -> TcpInfo:
    """Raises OSError if the socket is closed, or is not TCP. What an old kernel does not tell is 0."""
    info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size).ljust(_TCP_INFO.size, b"\0")
    probes, segment, segments, silent_ms, rtt_us, acked, received, unsent, least_us, busy_us, window = (
        _TCP_INFO.unpack(info)
    )
    if not window and silent_ms < CLOSED_WINDOW_SILENCE_MS:
        probes = 0  # no answer is due yet
    in_flight = segment * segments
    return TcpInfo(in_flight, unsent, acked, received, rtt_us / 1e6, least_us / 1e6, probes, busy_us / 1e6)


def _new(family: socket.AddressFamily) -> socket.socket:
    sock = socket.socket(family, socket.SOCK_STREAM)  # Python makes it close on exec
    sock.setblocking(False)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    return sock
