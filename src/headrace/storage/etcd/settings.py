"""How an etcd member is configured: its addresses, its certificates and its settings."""

import functools
import ipaddress
import json
import os
import socket
import ssl
import tempfile
import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, BinaryIO, NamedTuple

from headrace.core import durable, memory_files
from headrace.core.settings.run import Run
from headrace.transport.certificates import derive_certificates
from headrace.transport.sockets import is_own_public_name

# Addresses. A member's doorman listens on the two ports after its keeper's, and etcd behind it.

# etcd takes these files' names for hosts: it wants a port in them, and must be told to use no proxy for them.
CLIENT_SOCKET, PEER_SOCKET, NO_PROXY = "client.socket:0", "peer.socket:0", ".socket"
Resolved = tuple[socket.AddressFamily, Any]  # what a socket needs to bind or connect


class Address(NamedTuple):
    host: str
    port: int

    @property
    def url(self) -> str:
        return (
            f"https://[{self.host}]:{self.port}" if ":" in self.host else f"https://{self.host}:{self.port}"
        )

    @property
    def is_numeric(self) -> bool:
        try:
            ipaddress.ip_address(self.host)
        except ValueError:
            return False
        return True

    @property
    def is_loopback(self) -> bool:
        return ipaddress.ip_address(self.host).is_loopback if self.is_numeric else self.host == "localhost"

    def resolve(self) -> Resolved | None:
        """Prefers IPv4. It may block, unless the address is numeric."""
        try:
            found = socket.getaddrinfo(self.host, self.port, type=socket.SOCK_STREAM)
        except OSError:
            return None
        family, _, _, _, where = min(found, key=lambda entry: entry[0])
        return family, where

    def to_bind(self) -> "Address":
        """This very address if it is one of this machine's, and else all of them."""
        everywhere = Address("::" if ":" in self.host else "0.0.0.0", self.port)
        if not (resolved := self.resolve()):
            return everywhere
        family, (ip, *_) = resolved
        if is_own_public_name(self.host, ip):
            return everywhere
        try:
            with socket.socket(family) as trial:
                trial.bind((ip, 0))
        except OSError:
            return everywhere
        return Address(ip, self.port)


def client_addresses(run: Run) -> list[Address]:
    return _after_keepers(run, 1)


def peer_addresses(run: Run) -> list[Address]:
    return _after_keepers(run, 2)


def _after_keepers(run: Run, offset: int) -> list[Address]:
    return [_after(keeper, offset) for keeper in run.config.run.keepers]


def peer_address(keeper: str) -> Address:
    return _after(keeper, 2)


def _after(keeper: str, offset: int) -> Address:
    host, _, port = keeper.rpartition(":")
    return Address(host.strip("[]"), int(port) + offset)


# Mutual TLS: the run's certificates, as the files that etcd reads.


class Credentials(NamedTuple):
    authority: Path
    certificate: Path
    key: Path

    def client_context(self) -> ssl.SSLContext:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname = False  # the authority signs one certificate only, which all members use
        context.load_verify_locations(self.authority)
        context.load_cert_chain(self.certificate, self.key)
        return context


def write_credentials(run: Run, index: int, aliases: Sequence[Address] = ()) -> Credentials:
    """In memory if the disk refuses them, as the other keepers would wait for one that could not start."""
    hosts = [address.host for address in (*peer_addresses(run), *aliases)]
    contents = derive_certificates(run, hosts)
    try:
        return _credentials_on_disk(run.keeper_directory(index) / "tls", contents)
    except OSError:
        return Credentials(*map(_file_in_memory, contents))


def _credentials_on_disk(directory: Path, contents: Sequence[bytes]) -> Credentials:
    for private in (directory.parent, directory):
        private.mkdir(parents=True, exist_ok=True)
        private.chmod(0o700)
    paths = Credentials(directory / "authority.pem", directory / "certificate.pem", directory / "key.pem")
    for path, content in zip(paths, contents, strict=True):
        if not path.exists() or path.read_bytes() != content:
            durable.write(path, content)
    return paths


@functools.cache
def _file_in_memory(content: bytes) -> Path:
    """It lasts as long as this process, and only its user can open it."""
    descriptor = memory_files.create("etcd-credentials")
    os.write(descriptor, content)
    return Path(f"/proc/{os.getpid()}/fd/{descriptor}")


# The settings file.

# By default a member keeps its last 5,000 entries, in some 7 MiB more. One that is further behind than this
# is sent the database, which is about as large as these entries are.
KEPT_ENTRIES = 1000

# etcd 3.4 confirms a request of any size that it is allowed, but reads none of over 10 MB back from its log.
MOST_REQUEST_BYTES = 8 << 20

SETTINGS = {
    "heartbeat-interval": 20,
    "election-timeout": 200,
    "pre-vote": True,
    # The leader compacts (client.py). etcd's own compactor crashes it if its start outlasts the retention.
    "auto-compaction-mode": "periodic",
    "auto-compaction-retention": "0",
    "snapshot-count": 500,
    "max-snapshots": 2,
    "max-wals": 2,
    "quota-backend-bytes": 8 << 30,
    "max-request-bytes": MOST_REQUEST_BYTES,
    "max-txn-ops": 16384,
    # The check refuses any new member while another is down. A learner cannot cost the quorum.
    "strict-reconfig-check": False,
    "enable-grpc-gateway": True,
    "logger": "zap",
    "log-level": "warn",
    # This has no flag before 3.6, which is why the settings go in a file. Unknown names are ignored there.
    **dict.fromkeys(("SnapshotCatchUpEntries", "snapshot-catchup-entries"), KEPT_ENTRIES),
}

SLOW_SYNC_S = 0.01


def slow_disk_settings(sync_s: float) -> dict[str, object]:
    """For a disk such as a shared file system's. No sync that makes a swap durable is left out.

    A swap is durable once it is in etcd's log. The database is written later, by default ten times a second
    and at each compaction, and that takes two more syncs during which no swap is applied. A leader also sends
    no heartbeat while it syncs its log, so the others must wait longer before they replace it.
    """
    if sync_s < SLOW_SYNC_S:
        return {}
    return {
        "backend-batch-interval": 5 * 10**9,  # ns
        "election-timeout": min(max(200, round(10_000 * sync_s)), 2000),  # ms
    }


def time_a_sync(directory: Path) -> float:
    """The least of a few, so that a busy moment does not count. 0 if the disk cannot be written."""
    times_s = []
    with suppress(OSError), tempfile.TemporaryFile(dir=directory, buffering=0) as file:
        for _ in range(3):
            file.write(b"\0")
            began = time.monotonic()
            os.fdatasync(file)
            times_s.append(time.monotonic() - began)
    return min(times_s, default=0.0)


def data_directory(run: Run, index: int) -> Path:
    return run.keeper_directory(index) / "etcd"


def doorman_routes(run: Run, index: int, aliases: Sequence[Address]) -> list[tuple[str, int, str]]:
    """Where the doorman listens, and to which of etcd's sockets each place leads."""
    direct = [alias for alias in aliases if alias.is_loopback]  # etcd calls these past any proxy
    peers = dict.fromkeys(own.to_bind() for own in (peer_addresses(run)[index], *direct))
    return [(*client_addresses(run)[index].to_bind(), CLIENT_SOCKET), *((*own, PEER_SOCKET) for own in peers)]


def settings_file(
    run: Run, index: int, joining: list[str] | None, credentials: Credentials, directory: int
) -> BinaryIO:
    """It is in memory, since the disk may be full. etcd must inherit `directory`, which is the keeper's."""
    security = {
        "trusted-ca-file": str(credentials.authority.absolute()),
        "cert-file": str(credentials.certificate.absolute()),
        "key-file": str(credentials.key.absolute()),
    }
    settings = {
        **SETTINGS,
        **slow_disk_settings(time_a_sync(run.keeper_directory(index))),
        **_places(run, index, joining),
        # By a descriptor, so that it never writes in a directory that is moved to the same path.
        "data-dir": f"/proc/self/fd/{directory}/{data_directory(run, index).name}",
        # Only for its own calls to its peers. The doorman answers theirs.
        "peer-transport-security": security,
    }
    file = os.fdopen(memory_files.create("etcd-settings"), "wb")
    file.write(json.dumps(settings, ensure_ascii=False).encode())
    file.flush()
    return file


def _places(run: Run, index: int, joining: list[str] | None) -> dict[str, str]:
    peers, client = peer_addresses(run), client_addresses(run)[index]
    cluster = [f"keeper-{i}={peer.url}" for i, peer in enumerate(peers) if not joining or peer.url in joining]
    return {
        "name": f"keeper-{index}",
        "listen-client-urls": f"unix://{CLIENT_SOCKET}",
        "advertise-client-urls": client.url,
        "listen-peer-urls": f"unix://{PEER_SOCKET}",
        "initial-advertise-peer-urls": peers[index].url,
        "initial-cluster": ",".join(cluster),
        "initial-cluster-state": "existing" if joining else "new",
    }
