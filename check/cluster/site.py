"""The machines that a run pretends to have: each with its own network, clock and, for a keeper, disk.

The run lives in private network, mount and process namespaces, so nothing here touches the real machine, and
all of it vanishes with the run. The run's own namespace is a router between the nodes, and cuts are made
there, so that packets vanish silently. Whatever is not permitted is left out, and named in `lacks`.
"""

import contextlib
import fcntl
import itertools
import json
import mmap
import os
import shutil
import struct
import subprocess
from collections.abc import Iterable, Iterator
from pathlib import Path

PRIVATE = ["unshare", *["--map-root-user"] * (os.getuid() != 0)]
PRIVATE += ["--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
NETWORK = "10.213.0"
ROUTER = f"{NETWORK}.1"
DISK_BYTES = 512 << 20
EXT4_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2

Flows = Iterable[tuple[list[str], list[str]]]  # each from some nodes to some others

# A wall clock that can be moved while its process runs. Word 0 is the offset; word 1 counts skewed readings.
# A process that was forked onto a node calls `use_clock` itself.
CLOCK_SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
static volatile long *words = MAP_FAILED;
void use_clock(const char *path) {
    int fd = open(path, O_RDWR);
    words = mmap(0, 16, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    close(fd);
}
int clock_gettime(clockid_t clock, struct timespec *now) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) {
        if (getenv("CHECK_CLOCK")) use_clock(getenv("CHECK_CLOCK"));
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


def refusal() -> str:
    """Why this machine cannot give each node a network of its own. Empty if it can."""
    if missing := [
        tool for tool in ("unshare", "nsenter", "setpriv", "ip", "tc", "nft") if not shutil.which(tool)
    ]:
        return f"The check needs {', '.join(missing)}."
    probe = "ip link add name k0 type veth peer name eth0 && nft list tables"
    return "" if works(*PRIVATE, "sh", "-c", probe) else "The check needs namespaces, which are refused here."


class Disk:
    """An ext4 file system in an image, mounted on a node's directory."""

    def __init__(self, directory: Path, image: Path) -> None:
        self.directory, self._image = directory, image

    def create(self) -> bool:
        self.directory.mkdir(mode=0o700, exist_ok=True)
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
    """To be made only inside PRIVATE's namespaces. The nodes `with_disks` get one at `root / node`."""

    def __init__(self, root: Path, nodes: list[str], with_disks: list[str]) -> None:
        self.nodes = nodes
        self.scratch = root / "site"
        self.scratch.mkdir(parents=True)
        self._shim = self.scratch / "clock.so"
        self._tables = itertools.count()
        disks = {node: Disk(root / node, self.scratch / f"{node}.img") for node in with_disks}
        self.disks = {node: disk for node, disk in disks.items() if disk.create()}
        has = {
            "disks": disks and self.disks == disks,
            "uptimes": works("unshare", "--time", "--monotonic", 1, "true"),
            "clocks": works("cc", "-shared", "-fPIC", "-xc", "-", "-o", self._shim, stdin=CLOCK_SHIM),
            "tracing": works("strace", "-o", os.devnull, "true"),
        }
        self.lacks = {name for name, present in has.items() if not present}
        self.preload = ["env", f"LD_PRELOAD={self._shim}"] if has["clocks"] else ["env"]
        for node in nodes:
            self.clock(node).write_bytes(bytes(16))
        self._wire()

    def clock(self, node: str) -> Path:
        return self.scratch / f"{node}.clock"

    def network(self, node: str) -> Path:
        return self.scratch / f"{node}.net"

    def uptime_s(self, node: str) -> int:
        """What is added to a node's monotonic clock, since no two machines have been up equally long."""
        return 0 if "uptimes" in self.lacks else 7919 * self.nodes.index(node)

    def address(self, node: str) -> str:
        return f"{NETWORK}.{10 + self.nodes.index(node)}"

    def enter(self, node: str) -> list[str]:
        return ["nsenter", f"--net={self.network(node)}"]

    def _wire(self) -> None:
        sh("ip", "link", "set", "lo", "up")
        sh("ip", "address", "add", f"{ROUTER}/32", "dev", "lo")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        # This namespace of ours inherits the machine's setting. At 1, it would not answer for ROUTER, on lo.
        for scope in ("all", "default"):
            Path(f"/proc/sys/net/ipv4/conf/{scope}/arp_ignore").write_text("0")
        for node in self.nodes:
            handle, address = self.network(node), self.address(node)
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
        if uptime_s := self.uptime_s(node):
            argv = ["unshare", "--time", "--monotonic", str(uptime_s), *argv]
        return [*self.enter(node), *self.preload, f"CHECK_CLOCK={self.clock(node)}", *argv]

    def cut(self, flows: Flows, which: str = "", verdict: str = "drop") -> str:
        """Stop those packets of the flows that match `which`, in nft's words. Returns a name for `mend`."""
        return self._add_rules(flows, f"{which} counter {verdict}")

    def count(self, flows: Flows) -> str:
        """Have the router count these flows, for `counted`."""
        return self._add_rules(flows, "counter")

    def _add_rules(self, flows: Flows, action: str) -> str:
        name = f"cut{next(self._tables)}"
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

    def _ends(self, node: str, ways: tuple[str, ...]) -> list[tuple[list[str], str]]:
        return [(self.enter(node), "eth0") if way == "out" else ([], node) for way in ways]

    def shape(
        self, node: str, mbit_s: float, ways: tuple[str, ...] = ("in", "out"), queue_ms: int = 0
    ) -> None:
        """Cap a node's link. Each end has one queue, which knows no priorities.

        Without `queue_ms` it holds 32 MB, so that the link delays packets and does not drop them.
        """
        # Not every kernel has netem. Naming the handle lets a change of rate keep what is queued.
        bucket = f"root handle 1: tbf rate {mbit_s}mbit burst {max(128, int(mbit_s) // 8)}kb"
        queue = f"latency {queue_ms}ms" if queue_ms else "limit 32mb"
        for inside, device in self._ends(node, ways):
            sh(*inside, "tc", "qdisc", "replace", "dev", device, *bucket.split(), *queue.split())

    @contextlib.contextmanager
    def thinned(self, nodes: list[str], mbit_s: int, ways: tuple[str, ...], queue_ms: int) -> Iterator[None]:
        for node in nodes:
            self.shape(node, mbit_s, ways, queue_ms)
        try:
            yield
        finally:
            for node in nodes:
                for inside, device in self._ends(node, ways):  # another fault may have lifted it already
                    works(*inside, "tc", "qdisc", "del", "dev", device, "root")

    def skew(self, node: str, seconds: int) -> int:
        """Move a node's wall clock. Returns how often it has been read while wrong."""
        with self.clock(node).open("r+b") as file, mmap.mmap(file.fileno(), 16) as words:
            struct.pack_into("q", words, 0, seconds)
            return int(struct.unpack_from("q", words, 8)[0])

    def close(self) -> None:
        for disk in self.disks.values():
            disk.keep_contents()
        for handle in self.scratch.glob("*.net"):
            sh("umount", handle)
        shutil.rmtree(self.scratch)
        # Reading a ledger first calls its keepers, and outside these namespaces their addresses are not ours.
        for settings in self.scratch.parent.rglob("run.toml"):
            settings.write_text(settings.read_text().replace(NETWORK, "127.213.0"))
