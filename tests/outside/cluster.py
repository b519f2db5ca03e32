"""Starts every role as a process, on a node with a network of its own, and restarts what dies.

It runs inside private network, mount and process namespaces. Its own network is the router, where cuts are
made.
"""

import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import data
import psutil

HERE = Path(__file__).resolve().parent
HEADRACE = [sys.executable, "-m", "headrace"]


def sh(*argv, stdin=""):
    subprocess.run(list(map(str, argv)), input=stdin, text=True, capture_output=True, check=True)


def until(condition, seconds, every=0.01):
    end = time.time() + seconds
    while not (met := condition()) and time.time() < end:
        time.sleep(every)
    return met


class Adopted:
    def __init__(self, pid):
        self.pid = pid

    def poll(self):
        with contextlib.suppress(ChildProcessError):  # its parent has yet to exit
            pid, status = os.waitpid(self.pid, os.WNOHANG)
            return os.waitstatus_to_exitcode(status) if pid else None


class Role:
    def __init__(self, name, node, **job):
        self.name, self.kind, self.node, self.job = name, name.split("-")[0], node, job
        self.process, self.life, self.lives, self.due, self.held, self.struck, self.flags = (
            None,
            "",
            0,
            0.0,
            0,
            False,
            [],
        )
        self.returns = False  # it was told to leave, and is started again whenever it has

    def family(self):
        with contextlib.suppress(psutil.Error, AttributeError):
            parent = psutil.Process(self.process.pid)
            return [parent, *parent.children(recursive=True)]
        return []


class Cluster:
    def __init__(self, root, mix, seed):
        self.root, self.mix, self.random, self.lock = root, mix, random.Random(seed), threading.RLock()
        self.records, self.run = root / "records", root / "run"
        for name in ("records", "logs", "columns", "net", "orders"):
            (root / name).mkdir()
        self.record = data.Record(self.records / "cluster")
        self.keepers = [Role(f"keeper-{i}", f"k{i}") for i in range(mix["keepers"])]
        self.feeders = [Role(f"feeder-{i}", f"s{i}") for i in range(mix["feeders"])]
        self.stagers = [Role(f"stager-{i}", f"t{i}") for i in range(mix["stagers"])]
        self.ranks = [
            Role(f"rank-{i}", f"s{i % mix['feeders']}", slot=i, turn=0) for i in range(mix["ranks"])
        ]
        self.trainers = [
            Role(f"trainer-{i}", f"t{node}", style=style, batch=batch)
            for i, (node, style, batch) in enumerate(mix["trainers"])
        ]
        self.services = self.keepers + self.feeders + self.stagers
        self.roles = self.services + self.ranks + self.trainers
        self.nodes = [role.node for role in self.services]
        self.fresh_in, self.fresh_applied = {}, 0  # fresh samples: by gradient, and in all that were applied
        self.status, self.latest, self.applied, self.files, self.ending, self.running, self.cuts = (
            {},
            {},
            {},
            {},
            False,
            True,
            0,
        )
        self.version, self.committed, self.rate, self.storming = -1, -1, 0.01, False
        self.forker = subprocess.Popen(
            [sys.executable, HERE / "forker.py"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        self._wire()
        self._configure()

    def address(self, node):
        return f"10.214.0.{10 + self.nodes.index(node)}"

    def inside(self, node):
        return ["nsenter", f"--net={self.root}/net/{node}"]

    def directory(self, node):
        return self.root / node if self.mix["apart"] else self.run

    def _wire(self):
        sh("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
        sh("ip", "-batch", "-", stdin="link set lo up\naddress add 10.214.0.1/32 dev lo\n")
        for setting, value in (
            ("ip_forward", "1"),
            ("conf/all/arp_ignore", "0"),
            ("conf/default/arp_ignore", "0"),
        ):
            Path("/proc/sys/net/ipv4", setting).write_text(value)
        for node in self.nodes:
            handle, address = self.root / "net" / node, self.address(node)
            handle.touch()
            sh("unshare", f"--net={handle}", "true")
            sh(
                "ip",
                "-batch",
                "-",
                stdin=(
                    f"link add name {node} type veth peer name eth0 netns {handle}\nlink set {node} "
                    f"up\nroute add {address}/32 dev {node} src 10.214.0.1\n"
                ),
            )
            sh(
                *self.inside(node),
                "ip",
                "-batch",
                "-",
                stdin=(
                    f"link set lo up\nlink set eth0 up\naddress add {address}/32 dev eth0\nroute add "
                    "default via 10.214.0.1 dev eth0 onlink\n"
                ),
            )

    def _configure(self):
        keepers = [f"{self.address(keeper.node)}:7400" for keeper in self.keepers]
        sh(*HEADRACE, "init", self.run, "--keepers", ",".join(keepers))
        settings = {**self.mix["settings"], "run": {**self.mix["settings"]["run"], "keepers": keepers}}
        text = "".join(
            f"[{section}]\n"
            + "".join(
                f"{key} = {json.dumps(value, separators=(',', ' = '))}\n" for key, value in table.items()
            )
            for section, table in settings.items()
        )
        (self.run / "run.toml").write_text(text)
        (self.run / "logs").mkdir(exist_ok=True)
        # Only the feeders' traces, and the reader, see across nodes.
        for node in self.nodes if self.mix["apart"] else []:
            (self.root / node).mkdir(mode=0o700)
            for name in ("run.toml", "secret"):
                shutil.copy2(self.run / name, self.root / node)
            (self.root / node / "logs").symlink_to(self.run / "logs")
        for keeper in self.keepers if self.mix["apart"] else []:
            (self.run / keeper.name).symlink_to(self.disk(keeper))

    def disk(self, keeper):
        return self.directory(keeper.node) / keeper.name

    def _start(self, role):
        role.lives += 1
        role.life, role.struck, run = f"{role.name}.{role.lives}", False, self.directory(role.node)
        job = {**role.job, "mix": self.mix, "record": f"{self.records}/{role.life}"}
        if role.kind == "keeper":
            argv = [*HEADRACE, "keeper", run, "--index", role.name[-1], *role.flags]
        elif role.kind in ("feeder", "stager"):
            argv = [
                *HEADRACE,
                role.kind,
                run,
                "--node",
                self.mix["names"].get(role.node, role.node),
                "--host",
                self.address(role.node),
            ]
        elif role.kind == "trainer":
            job |= {
                "name": f"twin-{self.trainers.index(role) // 2}",
                "rate": self.rate,
                "columns": f"{self.root}/columns",
            }
            job["orders"] = f"{self.root}/orders/{role.life}"
        else:
            slot, members = role.job["slot"], self.mix["members"]
            number = slot + role.job["turn"] * len(self.ranks)
            step = (
                max(0, self.latest.get(role.name, {}).get("step", 0) - self.random.randrange(8))
                if not members
                else 0
            )
            job |= {
                "number": number,
                "rank": number % 2 if members else number,
                "member": number // 2 if members else None,
                "step": step,
            }
            job |= {
                "steps": self.mix["member_steps"] if members else None,
                "heavy": 3 if slot == 0 else 1,
                "die_after": role.job.pop("die_after", None),
            }
            argv = [sys.executable, HERE / "rank.py", json.dumps(job)]
        environment = {"HEADRACE_RUN": str(run), "HEADRACE_NODE": self.mix["names"].get(role.node, role.node)}
        with open(self.root / "logs" / role.name, "a") as log:
            if role.kind == "trainer":
                print(
                    json.dumps([json.dumps(job), f"{self.root}/net/{role.node}", environment, log.name]),
                    file=self.forker.stdin,
                    flush=True,
                )
                role.process = Adopted(int(self.forker.stdout.readline()))
            else:
                argv = [*self.inside(role.node), *map(str, argv)]
                role.process = subprocess.Popen(
                    argv, env=os.environ | environment, stdout=log, stderr=log, stdin=subprocess.DEVNULL
                )
        role.due, role.returns = None, False
        self.record("spawn", life=role.life, node=role.node)

    def _supervise(self):
        while self.running:
            with self.lock:
                for role in self.roles:
                    if role.process and (code := role.process.poll()) is not None:
                        last = (
                            (self.root / "logs" / role.name)
                            .read_bytes()[-300:]
                            .decode(errors="replace")
                            .splitlines()[-1:]
                            if code > 0
                            else []
                        )
                        self.record(
                            "exit", life=role.life, node=role.node, code=code, struck=role.struck, last=last
                        )
                        role.process, role.due = None, time.time() + self.random.uniform(0.1, 1.5)
                        if role.kind == "rank" and code == 0 and self.mix["members"]:
                            role.job["turn"] += 1
                            role.due = (
                                time.time()
                                if (role.job["turn"] + 1) * len(self.ranks) <= 2 * self.mix["members"]
                                else None
                            )
                        elif code == 0 and (self.ending or not (role in self.services or role.returns)):
                            role.due = None
                        if self.ending and role.kind == "rank":
                            role.due = None
                    if (
                        not role.process
                        and not role.held
                        and role.due is not None
                        and time.time() >= role.due
                    ):
                        self._start(role)
            self._follow()
            time.sleep(0.01)

    def _follow(self):
        """Keeps up with the clients' records, only in order to aim faults and to wait."""
        for life in ["watch"] + [role.life for role in self.ranks + self.trainers if role.life]:
            if life not in self.files and (self.records / life).exists():
                self.files[life] = (self.records / life).open("rb")
            for line in self.files[life].readlines() if life in self.files else []:
                if not line.endswith(b"\n"):
                    self.files[life].seek(-len(line), os.SEEK_CUR)
                elif line[7:11] in (b"stat", b"star", b"vers", b"outc", b"step", b"grad"):
                    event = json.loads(line)
                    if event["e"] == "gradient":
                        self.fresh_in[event["c"]] = sum(sample[5] for sample in event["samples"])
                        continue
                    self.committed = max(self.committed, event.get("committed") or -1)
                    if event["e"] == "status":
                        self.status = event
                    elif event["e"] == "version":
                        self.version = max(self.version, event["v"])
                    elif event.get("status") == "applied":
                        self.applied[life] = event["t"]
                        self.fresh_applied += self.fresh_in.pop(event["c"], 0)
                    self.latest[life] = event
                    if event["e"] == "step":
                        self.latest[life.split(".")[0]] = event

    def _gauge(self):
        while self.running:
            gauges = {}
            for role in self.services:
                for at, process in enumerate(role.family()[:2]):
                    with contextlib.suppress(psutil.Error, OSError):
                        links = [os.readlink(entry.path) for entry in os.scandir(f"/proc/{process.pid}/fd")]
                        gauges[role.name + "+" * at] = [
                            sum(link.startswith("socket:") for link in links),
                            process.memory_info().rss >> 20,
                        ]
            self.record("gauges", gauges=gauges)
            time.sleep(2)

    def start(self):
        self.forker.stdout.readline()
        with open(self.root / "logs" / "watch", "a") as log:
            self.watcher = subprocess.Popen(
                [sys.executable, HERE / "claims.py", self.run, self.records / "watch", "watch"], stderr=log
            )
        for work in (self._supervise, self._gauge):
            threading.Thread(target=work, daemon=True).start()

    def read_claims(self, name):
        subprocess.run(
            [sys.executable, HERE / "claims.py", self.run, self.records / f"{name}.json"],
            timeout=400,
            check=True,
        )

    # What faults are made of

    def send(self, roles, number, children=True):
        with self.lock:
            victims = [role for role in roles if role.process]
            targets = [process for role in victims for process in role.family()[: None if children else 1]]
            began = time.time()
            for role in victims:
                role.struck |= number in (signal.SIGKILL, signal.SIGTERM, signal.SIGINT, signal.SIGHUP)
            for process in targets:
                with contextlib.suppress(psutil.Error):
                    process.send_signal(number)
            self.record(
                "signal",
                began=began,
                signal=signal.Signals(number).name,
                lives=[r.life for r in victims],
                nodes=[r.node for r in victims],
            )

    def order(self, trainers, what, **terms):
        """Each obeys before its next batch. See `obey` in trainer.py."""
        for trainer in trainers:
            (draft := self.root / "orders" / "draft").write_text(json.dumps({"what": what, **terms}))
            draft.rename(draft.with_name(trainer.life))
        self.record("order", what=what, lives=[trainer.life for trainer in trainers], **terms)

    def run_once(self, role):
        with self.lock:
            self._start(role)
        role.process.wait(60)

    def kill(self, roles, children=True):
        self.send(roles, signal.SIGKILL, children)

    @contextlib.contextmanager
    def down(self, roles):
        """These are not started again meanwhile; afterwards they are, in any order."""
        with self.lock:
            for role in roles:
                role.held += 1
        try:
            yield
        finally:
            with self.lock:
                for role in roles:
                    role.held -= 1
                    if not role.process and role.due is not None:
                        role.due = time.time() + self.random.uniform(0, 1.5)

    @contextlib.contextmanager
    def paused(self, roles, children=True):
        self.send(roles, signal.SIGSTOP, children)
        try:
            yield
        finally:
            self.send(roles, signal.SIGCONT)

    @contextlib.contextmanager
    def cut(self, these, those, both_ways=True, how="drop"):
        self.cuts += 1
        table, sides = (
            f"cut{self.cuts}",
            ["{" + ",".join(map(self.address, side)) + "}" for side in (these, those)],
        )
        rules = "".join(f"ip saddr {a} ip daddr {b} {how};" for a, b in [sides, sides[::-1]][: 1 + both_ways])
        self.record("cut", nodes=[*these, *those], sides=[these, those], both_ways=both_ways, how=how)
        sh(
            "nft",
            "-f",
            "-",
            stdin=f"table ip {table} {{ chain c {{ type filter hook forward priority 0; {rules} }}; }}",
        )
        try:
            yield
        finally:
            sh("nft", "delete", "table", "ip", table)
            self.record("mended", nodes=[*these, *those])

    @contextlib.contextmanager
    def throttled(self, nodes, mbit_s=16):
        """Slows what these nodes receive, so that a transfer lasts long enough to be hit."""
        self.record("cut", nodes=nodes, how="throttle")
        for node in nodes:
            sh(
                "tc",
                "qdisc",
                "replace",
                "dev",
                node,
                "root",
                "tbf",
                "rate",
                f"{mbit_s}mbit",
                "burst",
                "128kb",
                "latency",
                "300ms",
            )
        try:
            yield
        finally:
            for node in nodes:
                subprocess.run(["tc", "qdisc", "del", "dev", node, "root"], capture_output=True)
            self.record("mended", nodes=nodes)

    def on(self, *nodes):
        return [role for role in self.roles if role.node in nodes]

    def leader(self):
        return self.keepers[self.status.get("keeper") or 0]

    def advances(self, seconds, by=2):
        first = self.version
        return until(lambda: self.version >= first + by, seconds)

    def commits(self, count):
        """Waits for so many more."""
        patience_s = 5 * self.mix["commit_s"] + 10
        return all(until(lambda seen=self.committed: self.committed > seen, patience_s) for _ in range(count))

    def retune(self):
        """While everything is down: the trainers that come next bring another learning rate."""
        if self.mix["retune"]:
            self.rate *= 0.9

    def wrong(self, promise, what):
        self.record("wrong", promise=promise, what=what)
