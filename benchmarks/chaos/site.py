"""The machines that a chaos run pretends to have: each with its own network, clock and, for a keeper, disk.

The run lives in private network, mount and process namespaces, so nothing here touches the real machine, and
all of it vanishes with the run. The run's own namespace is a router between the nodes, and cuts are made
there, so that packets vanish silently. Whatever is not permitted is left out, and named in `lacks`.
"""

import contextlib
import fcntl
import json
import mmap
import os
import shutil
import struct
import subprocess
from collections.abc import Iterable, Iterator
from pathlib import Path

PRIVATE = ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
NETWORK = "10.213.0"
ROUTER = f"{NETWORK}.1"
DISK_BYTES = 512 << 20
EXT4_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2

# A wall clock that can be moved while its process runs. Word 0 is the offset; word 1 counts skewed readings.
CLOCK_SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
    static int (*real)(clockid_t, struct timespec *);
    static volatile long *words;
    if (!real) {
        int fd = open(getenv("CHAOS_CLOCK"), O_RDWR);
        words = mmap(0, 16, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
        close(fd);
        real = dlsym(RTLD_NEXT, "clock_gettime");
    }
    int result = real(clock, now);
    if (clock == CLOCK_REALTIME && words != MAP_FAILED && words[0]) now->tv_sec += words[0], words[1]++;
    return result;
}
"""


def sh(*argv: object, stdin: str = "") -> str:
    return subprocess.run(
        list(map(str, argv)), input=stdin, text=True, capture_output=True, check=True
    ).stdout


def works(*argv: object, stdin: str = "") -> bool:
    try:
        sh(*argv, stdin=stdin)
    except (OSError, subprocess.CalledProcessError):
        return False
    return True


class Disk:
    """An ext4 file system in an image, mounted on a keeper's directory."""

    def __init__(self, directory: Path, image: Path) -> None:
        self.directory, self._image = directory, image

    def create(self) -> bool:
        self.directory.mkdir(mode=0o700)
        with self._image.open("wb") as file:
            file.truncate(DISK_BYTES)
        if not (works("mkfs.ext4", "-q", "-m0", "-b4096", self._image) and works(*self._mount())):
            return False
        self.directory.chmod(0o700)
        (self.directory / "lost+found").rmdir()
        return True

    def _mount(self) -> list[object]:
        return ["mount", "-o", "loop", self._image, self.directory]

    def lose_power(self) -> None:
        """From now on nothing reaches the image: what was not synced is gone."""
        fd = os.open(self.directory, os.O_RDONLY)
        fcntl.ioctl(fd, EXT4_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
        os.close(fd)

    def unmount(self) -> bool:
        return works("umount", self.directory)

    def mount(self) -> None:
        sh(*self._mount())

    def keep_contents(self) -> None:
        """Leave a plain copy in the directory, which outlives the mount."""
        copy = self._image.with_suffix(".copy")
        sh("cp", "-a", self.directory, copy)
        sh("umount", "--lazy", self.directory)
        self.directory.rmdir()
        copy.rename(self.directory)
        self._image.unlink()


class Site:
    def __init__(self, run: Path, nodes: list[str], private: bool) -> None:
        """`private` says that this process is inside PRIVATE's namespaces."""
        self.nodes = nodes
        self.scratch = run / "site"
        self.scratch.mkdir(parents=True)
        self._shim = self.scratch / "clock.so"
        self._cuts = 0
        keepers = [node for node in nodes if node.startswith("keeper")]
        disks = {node: Disk(run / node, self.scratch / f"{node}.img") for node in keepers}
        self.disks = {node: disk for node, disk in disks.items() if private and disk.create()}
        if private:
            sh("ip", "link", "set", "lo", "up")
        has = {
            "network": private and works("nft", "list", "tables"),
            "disks": len(self.disks) == len(keepers),
            "uptimes": private and works("unshare", "--time", "--monotonic", 1, "true"),
            "clocks": works("cc", "-shared", "-fPIC", "-xc", "-", "-o", self._shim, stdin=CLOCK_SHIM),
            "tracing": private and works("strace", "-o", os.devnull, "true"),
        }
        self.lacks = {name for name, present in has.items() if not present}
        for node in nodes:
            (self.scratch / f"{node}.clock").write_bytes(bytes(16))
        if has["network"]:
            self._wire()

    def address(self, node: str) -> str:
        return f"{NETWORK}.{10 + self.nodes.index(node)}"

    def enter(self, node: str) -> list[str]:
        return ["nsenter", f"--net={self.scratch / node}.net"]

    def _wire(self) -> None:
        sh("ip", "address", "add", f"{ROUTER}/32", "dev", "lo")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        # This namespace of ours inherits the machine's setting. At 1, it would not answer for ROUTER, on lo.
        for scope in ("all", "default"):
            Path(f"/proc/sys/net/ipv4/conf/{scope}/arp_ignore").write_text("0")
        for node in self.nodes:
            handle, address = self.scratch / f"{node}.net", self.address(node)
            handle.touch()
            sh("unshare", f"--net={handle}", "true")
            outside = f"""link add name {node} type veth peer name eth0 netns {handle}
                link set {node} up
                route add {address}/32 dev {node} src {ROUTER}
            """
            inside = f"""link set lo up
                link set eth0 up
                address add {address}/32 dev eth0
                route add default via {ROUTER} dev eth0 onlink
            """
            sh("ip", "-batch", "-", stdin=outside)
            sh(*self.enter(node), "ip", "-batch", "-", stdin=inside)

    def command(self, node: str, argv: list[str]) -> list[str]:
        """Each prefix replaces itself with the next, so the process keeps its id."""
        if "clocks" not in self.lacks:
            argv = ["env", f"LD_PRELOAD={self._shim}", f"CHAOS_CLOCK={self.scratch / node}.clock", *argv]
        if "uptimes" not in self.lacks:  # no two machines have been up equally long
            argv = ["unshare", "--time", "--monotonic", str(7919 * self.nodes.index(node)), *argv]
        return argv if "network" in self.lacks else [*self.enter(node), *argv]

    def cut(self, flows: Iterable[tuple[list[str], list[str]]], percent: int = 100) -> str:
        """Lose so much of what the first nodes of each pair send to the second. Returns a name for `mend`."""
        some = f"numgen random mod 100 < {percent}" if percent < 100 else ""
        return self._add_rules(flows, f"{some} counter drop")

    def count(self, flows: Iterable[tuple[list[str], list[str]]]) -> str:
        """Have the router count what the first nodes of each pair send to the second, for `counted`."""
        return self._add_rules(flows, "counter")

    def _add_rules(self, flows: Iterable[tuple[list[str], list[str]]], action: str) -> str:
        self._cuts += 1
        name = f"cut{self._cuts}"
        rules = "".join(
            f"ip saddr {self._set(senders)} ip daddr {self._set(receivers)} {action};"
            for senders, receivers in flows
        )
        sh(
            "nft",
            "-f",
            "-",
            stdin=f"table ip {name} {{ chain c {{ type filter hook forward priority 0; {rules} }}; }}",
        )
        return name

    def _set(self, nodes: list[str]) -> str:
        return "{" + ",".join(map(self.address, nodes)) + "}"

    def mend(self, name: str) -> int:
        """Returns how many packets were lost."""
        lost = self.counted(name, "packets")
        sh("nft", "delete", "table", "ip", name)
        return lost

    def counted(self, name: str, unit: str) -> int:
        items = json.loads(sh("nft", "-j", "list", "table", "ip", name))["nftables"]
        parts = [part for item in items for part in item.get("rule", {}).get("expr", [])]
        return sum(part["counter"][unit] for part in parts if "counter" in part)

    @contextlib.contextmanager
    def throttled(self, node: str) -> Iterator[None]:
        """Slow what a node sends, so that a transfer lasts long enough to be hit."""
        tc = [*self.enter(node), "tc", "qdisc"]
        bucket = ["tbf", "rate", "16mbit", "burst", "128kb", "latency", "750ms"]  # not every kernel has netem
        slowed = "network" not in self.lacks and works(*tc, "add", "dev", "eth0", "root", *bucket)
        try:
            yield
        finally:
            if slowed:
                sh(*tc, "del", "dev", "eth0", "root")

    @contextlib.contextmanager
    def thinned(self, nodes: list[str], mbit_s: int) -> Iterator[None]:
        """Cap these nodes' links both ways. Each end has one deep queue, which knows no priorities."""
        bucket = ["root", "tbf", "rate", f"{mbit_s}mbit", "burst", "128kb", "latency", "750ms"]
        ends = [end for node in nodes for end in ((self.enter(node), "eth0"), ([], node))]
        for inside, device in ends:
            sh(*inside, "tc", "qdisc", "add", "dev", device, *bucket)
        try:
            yield
        finally:
            for inside, device in ends:
                sh(*inside, "tc", "qdisc", "del", "dev", device, "root")

    def skew(self, node: str, seconds: int) -> int:
        """Move a node's wall clock. Returns how often it has been read while wrong."""
        with (self.scratch / f"{node}.clock").open("r+b") as file, mmap.mmap(file.fileno(), 16) as words:
            struct.pack_into("q", words, 0, seconds)
            return struct.unpack_from("q", words, 8)[0]

    def close(self) -> None:
        for disk in self.disks.values():
            disk.keep_contents()
        for handle in self.scratch.glob("*.net"):
            sh("umount", handle)
        shutil.rmtree(self.scratch)
        # Reading a ledger first calls its keepers, and outside these namespaces their addresses are not ours.
        for settings in self.scratch.parent.glob("run.toml"):
            settings.write_text(settings.read_text().replace(NETWORK, "127.213.0"))
