"""Starts every role as a process on its node, restarts what dies, and has what faults are made of.

It is the first process of private namespaces, so every orphan becomes its child and ends with it.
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
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import psutil

from check.clients import native
from check.clients.orders import Bell
from check.cluster import gauges
from check.cluster.followers import Followers
from check.cluster.progress import Progress
from check.cluster.roles import Adopted, Role
from check.cluster.site import Site, sh
from check.mix import FIRST_RATE, attached_nodes
from check.records import Mix, Recorder, now, until

HEADRACE = [sys.executable, "-m", "headrace"]
CLAIMS = [sys.executable, "-m", "check.claims"]
ENDING_SIGNALS = (signal.SIGKILL, signal.SIGTERM, signal.SIGINT, signal.SIGHUP)


class Stuck(Exception):
    """The run cannot go on. That is on record as a violation."""


class Cluster:
    def __init__(self, root: Path, mix: Mix) -> None:
        self.root, self.mix, self.random = root, mix, random.Random(mix["seed"])
        self.records, self.run, self.orders = root / "records", root / "run", root / "orders"
        for name in ("logs", "columns", "orders"):
            (root / name).mkdir()
        self.lock = threading.RLock()
        self.record, self.seen = Recorder(self.records / "cluster"), Progress(self.records)
        self.bell = Bell(self.orders)
        self.attached: list[Cluster] = []  # every run that has been attached to this one
        self.keepers = [Role(f"keeper-{i}", f"k{mix['place']}{i}") for i in range(mix["keepers"])]
        self.feeders = [Role(f"feeder-{i}", f"s{i}") for i in range(mix["feeders"])]
        self.stagers = [Role(f"stager-{i}", f"t{mix['place']}{i}") for i in range(mix["stagers"])]
        self.ranks = [
            Role(f"rank-{i}", f"s{i % mix['feeders']}", slot=i, turn=0) for i in range(mix["ranks"])
        ]
        self.trainers = [
            Role(f"trainer-{i}", f"t{mix['place']}{node}", style=style, batch=batch, called=f"twin-{i // 2}")
            for i, (node, style, batch) in enumerate(mix["trainers"])
        ]
        self.guests: list[Role] = []  # trainers that a fault has added
        self.afterwards = contextlib.ExitStack()  # what is undone only once a fault's recovery is over
        self.services = self.keepers + self.feeders + self.stagers
        self.nodes = [role.node for role in self.services]
        self.followers = Followers(mix, self.nodes[len(self.keepers) :], self.records)
        self.running = True
        self.ending = False  # the run has been told to end, so a process that exits with 0 stays away
        self.closes = 0
        self.storming = False  # several faults are at work, so none can ask that training goes on
        self.rate = FIRST_RATE  # the learning rate that the next trainers bring
        self.struck_at = 0.0  # when a fault last struck or was lifted
        self.aimed_at = 0.0  # when the moment came that the last aimed fault waited for
        self.hits = 0  # signals that were delivered, packets that were stopped, and the like
        self.saved: dict[Path, bytes] = {}  # the files of samples, as they were at the last resume
        self._noticed: set[Path] = set()
        self._build_site()
        self._configure()

    def _build_site(self) -> None:
        mix, nodes = self.mix, self.nodes + attached_nodes(self.mix)
        sh("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
        self.site = Site(self.root, nodes, [keeper.node for keeper in self.keepers if mix["apart"]])
        self._library = str(native.build(self.site.scratch / "c")) if mix["c_ranks"] else ""
        self._forker = subprocess.Popen(
            [*self.site.preload, sys.executable, "-m", "check.clients.forker"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            env=os.environ | mix["env"],
        )

    @property
    def runs(self) -> list["Cluster"]:
        """This one, and those that are attached to it now."""
        return [self, *(run for run in self.attached if run.running)]

    @property
    def roles(self) -> list[Role]:
        return self.services + self.ranks + self.trainers + self.guests

    def on(self, *nodes: str) -> list[Role]:
        return [role for role in self.roles if role.node in nodes]

    def others(self, nodes: list[str]) -> list[str]:
        return [node for node in self.nodes if node not in nodes]

    def leader(self, of: str = "keeper") -> Role:
        """Of the keepers, or with "etcd_leader" of their etcd."""
        return self.keepers[int(self.seen.status.get(of) or 0)]

    def directory(self, node: str) -> Path:
        return self.root / node if self.mix["apart"] else self.run

    def disk(self, keeper: Role) -> Path:
        return self.directory(keeper.node) / keeper.name

    def _configure(self) -> None:
        keepers = [f"{self.site.address(keeper.node)}:7400" for keeper in self.keepers]
        sh(*HEADRACE, "init", self.run, "--keepers", ",".join(keepers))
        settings = self.mix["settings"] | {"run": self.mix["settings"]["run"] | {"keepers": keepers}}
        lines = []
        for section, table in settings.items():
            lines.append(f"[{section}]\n")
            lines += [
                f"{key} = {json.dumps(value, separators=(',', ' = '))}\n" for key, value in table.items()
            ]
        (self.run / "run.toml").write_text("".join(lines))
        (self.run / "logs").mkdir(exist_ok=True)
        if not self.mix["apart"]:
            return
        for node in self.nodes:  # only the feeders' traces, and the reader, see across nodes
            (self.root / node).mkdir(mode=0o700, exist_ok=True)
            for name in ("run.toml", "secret"):
                shutil.copy2(self.run / name, self.root / node)
            (self.root / node / "logs").symlink_to(self.run / "logs")
        for keeper in self.keepers:
            (self.run / keeper.name).symlink_to(self.disk(keeper))
        self.sync_disks()

    def sync_disks(self) -> None:
        """So that a loss of power takes nothing that the check itself wrote."""
        for disk in self.site.disks.values():
            sh("sync", "--file-system", disk.directory)

    def _watch(self) -> None:
        with (self.root / "logs" / "watch").open("a") as log:
            self._watcher = subprocess.Popen([*CLAIMS, self.run, self.records / "watch", "watch"], stderr=log)

    def start(self) -> None:
        self._watch()
        assert self._forker.stdout and self._forker.stdout.readline()
        environment, logs = {"HEADRACE_RUN": str(self.run)}, self.root / "logs"
        self.followers.start(lambda role: self._fork(role, environment, str(logs / role.name)))
        self._keep_up()

    def _keep_up(self) -> None:
        for work in (self._supervise, self._gauge, self._gauge_rings):
            threading.Thread(target=work, daemon=True).start()

    def stop(self) -> None:
        """Kills what is left. Their children must follow by themselves."""
        for run in self.runs[1:]:
            run.stop()
        self._stop_roles()
        self._forker.kill()

    def _stop_roles(self) -> None:
        with self.down(self.roles):
            self.kill(self.roles, children=False)
            self.followers.stop()
            self._watcher.kill()
            self.await_exits(self.roles)
            self.running = False

    def spawn(self, role: Role) -> None:
        role.lives += 1
        role.life, role.struck = f"{role.name}.{role.lives}", False
        environment = {"HEADRACE_RUN": str(self.directory(role.node)), "HEADRACE_NODE": role.node}
        environment |= {"HEADRACE_JOIN": "1", "HEADRACE_START": str(role.lives), **role.env}
        with (self.root / "logs" / role.name).open("a") as log:
            if role.kind == "trainer":
                role.process, role.is_team = self._fork(role, environment, log.name), bool(self.mix["team"])
            else:
                role.process = subprocess.Popen(
                    self.site.command(role.node, [*role.prefix, *self._command(role)]),
                    env=os.environ | self.mix["env"] | environment,
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                )
        # A replay finishes when it learns of a stop, which may be long after the resume.
        role.due, role.returns = None, role.kind == "rank" and bool(self.mix["replay"])
        self.record("spawn", life=role.life, node=role.node)

    def _job(self, role: Role) -> dict[str, Any]:
        return role.job | {"mix": self.mix, "root": str(self.root), "life": role.life}

    def _fork(self, role: Role, environment: dict[str, str], log: str) -> Adopted:
        site, node = self.site, role.node
        place = [str(site.network(node)), str(site.clock(node)), site.uptime_s(node)]
        request = [self._job(role) | {"rate": self.rate}, *place, environment, log]
        print(json.dumps(request), file=self._forker.stdin, flush=True)
        assert self._forker.stdout
        return Adopted(int(self._forker.stdout.readline()))

    def _command(self, role: Role) -> list[str]:
        run = str(self.directory(role.node))
        if role.kind == "keeper":
            return [*HEADRACE, "keeper", run, "--index", role.name[-1], *role.flags]
        if role.kind != "rank":
            return [*HEADRACE, role.kind, run, "--node", role.node, "--host", self.site.address(role.node)]
        # Like a real simulation, a rank comes back from a crash at an earlier step.
        step = max(0, self.seen.latest.get(role.name, {}).get("step", 0) - self.random.randrange(8))
        job = self._job(role) | {
            "number": role.job["slot"] + role.job["turn"] * len(self.ranks),
            "step": 0 if self.mix["members"] else role.job.pop("restart_at", step),
            "steps": self.mix["member_steps"] if self.has_successor(role) else None,
            "library": self._library if role.job["slot"] in self.mix["c_ranks"] else "",
            "die_after": role.job.pop("die_after", None),
        }
        module = "check.clients.replayer" if self.mix["replay"] else "check.clients.rank"
        return [sys.executable, "-m", module, json.dumps(job)]

    def has_successor(self, rank: Role) -> bool:
        """An ensemble's last members run until they are told to end, or the run would close amid faults."""
        return bool((rank.job["turn"] + 2) * len(self.ranks) <= 2 * self.mix["members"])

    def _supervise(self) -> None:
        while self.running:
            with self.lock:
                for role in self.roles:
                    if role.process and (code := role.process.poll()) is not None:
                        self._bury(role, code)
                    is_due = role.due is not None and now() >= role.due
                    if self.running and is_due and not role.process and not role.held:
                        self.spawn(role)
            self.seen.follow(
                ["watch", *(role.life for role in self.roles[len(self.services) :] if role.life)]
            )
            time.sleep(0.01)

    def _bury(self, role: Role, code: int) -> None:
        lines = (self.root / "logs" / role.name).read_text(errors="replace").splitlines() if code > 0 else []
        self.record("exit", life=role.life, node=role.node, code=code, struck=role.struck, last=lines[-1:])
        role.process, role.due = None, now() + self.random.uniform(0.1, 1.5)
        if role.kind == "rank" and code == 0 and self.mix["members"]:
            role.job["turn"] += self.has_successor(role)
            role.due = now()
            if self.mix["fields"]:  # a member's ranks need one HEADRACE_START, whatever befell earlier ones
                role.lives = max(role.lives, 10 * role.job["turn"])
        elif code == 0 and (self.ending or not (role in self.services or role.returns)):
            role.due = None
        if self.ending and role.kind == "rank":
            role.due = None

    def _gauge(self) -> None:
        while self.running:
            self.record("gauges", gauges=gauges.read_gauges(self.roles))
            for role in self.feeders + self.stagers:
                for path in gauges.written_elsewhere(role, self.root):
                    self.expect("Q1", False, f"{role.life}, which holds samples, wrote to {path}")
            self._notice_saves()
            time.sleep(0.5)

    def _gauge_rings(self) -> None:
        """Often, since a ring is dropped at the moment when its node's memory is full."""
        owners: dict[int, str] = {}
        while self.running and self.mix["members"]:
            for rank in self.ranks:
                if (life := rank.life) not in owners.values():
                    owners |= dict.fromkeys(gauges.read_rings(rank), life)
            for feeder in self.feeders:
                if rings := gauges.read_rings(feeder):
                    lives = [owners[inode] for inode in rings if inode in owners]
                    self.record("rings", node=feeder.node, of=lives, nbytes=sum(rings.values()))
            time.sleep(0.05)

    def _notice_saves(self) -> None:
        with self.lock:
            for path in gauges.saved_files(self.root) - self._noticed:
                self._noticed.add(path)
                self.record("saved file", path=str(path))

    def accept_saves(self) -> None:
        """Call it once a close is over. Until the next, only these files may have samples, and unchanged."""
        self._notice_saves()
        self.saved = {path: path.read_bytes() for path in gauges.saved_files(self.root)}
        most_bytes = self.mix["settings"]["staging"].get("carry_over_mb", 256) * 2**20
        for path, content in self.saved.items():
            self.expect("Q1", most_bytes and len(content) <= most_bytes, f"{path} is over carry_over_mb")
            self.expect("Q10", not path.stat().st_mode & 0o077, f"others may read {path}")

    def search_disks(self, when: str) -> None:
        saved = {path: content for run in (self, *self.attached) for path, content in run.saved.items()}
        found = [path for path in gauges.samples_on_disk(self.root) if path.read_bytes() != saved.get(path)]
        self.expect("Q1", not found, f"{when}, {found} had a sample's bytes")

    def read_claims(self, name: str) -> None:
        subprocess.run([*CLAIMS, self.run, self.records / f"{name}.json"], timeout=400, check=True)

    def command(self, *words: object) -> subprocess.CompletedProcess[str]:
        argv = [*HEADRACE, *map(str, words)]
        return subprocess.run(argv, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def expect(self, promise: str, holds: object, otherwise: str) -> None:
        self.record("kept" if holds else "wrong", promise=promise, what="" if holds else otherwise)

    def demand(self, promise: str, holds: object, otherwise: str) -> None:
        self.expect(promise, holds, f"{otherwise}; status: {self.seen.status}")
        if not holds:
            raise Stuck

    # What faults are made of

    def note_blow(self, event: str, **fields: object) -> None:
        self.struck_at = now()
        self.record(event, **fields)

    def send(self, roles: list[Role], number: signal.Signals, children: bool = True, first: int = 0) -> None:
        """Without `children`, only to the process that has the place `first` in each family."""
        with self.lock:
            victims = [role for role in roles if role.process]
            places = slice(None) if children else slice(first, first + 1)
            targets = [process for role in victims for process in role.family()[places]]
            began = now()
            for role in victims:
                role.struck |= number in ENDING_SIGNALS
            for process in targets:
                with contextlib.suppress(psutil.Error):
                    process.send_signal(number)
                    self.hits += 1
            lives, nodes = [role.life for role in victims], [role.node for role in victims]
            self.note_blow("signal", began=began, signal=number.name, lives=lives, nodes=nodes)

    def kill(self, roles: list[Role], children: bool = True) -> None:
        self.send(roles, signal.SIGKILL, children)

    def order(self, roles: list[Role], what: str, **terms: object) -> None:
        """Each rank or trainer obeys between two steps."""
        with self.lock:
            for role in roles:
                (draft := self.orders / "draft").write_text(json.dumps({"what": what, **terms}))
                draft.rename(self.orders / role.life)
        self.note_blow("order", what=what, lives=[role.life for role in roles], **terms)

    @contextlib.contextmanager
    def down(self, roles: list[Role]) -> Iterator[None]:
        """These are not started again meanwhile; afterwards they are, in any order."""
        roles = list(roles)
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
                        role.due = now() + self.random.uniform(0, 1.5)

    @contextlib.contextmanager
    def crashed(self, roles: list[Role]) -> Iterator[None]:
        with self.down(roles):
            self.kill(roles)
            self.await_exits(roles)
            yield

    @contextlib.contextmanager
    def paused(self, roles: list[Role], children: bool = True) -> Iterator[None]:
        self.send(roles, signal.SIGSTOP, children)
        try:
            yield
        finally:
            self.send(roles, signal.SIGCONT)

    @contextlib.contextmanager
    def cut(
        self,
        these: list[str],
        those: list[str],
        both_ways: bool = True,
        which: str = "",
        verdict: str = "drop",
    ) -> Iterator[None]:
        self.note_blow(
            "cut", nodes=these + those, sides=[these, those], both_ways=both_ways, how=[which, verdict]
        )
        table = self.site.cut([(these, those), (those, these)][: 1 + both_ways], which, verdict)
        try:
            yield
        finally:
            self.hits += self.site.mend(table)
            self.note_blow("mended", nodes=these + those, sides=[these, those])

    def isolated(self, nodes: list[str], percent: int = 100) -> contextlib.AbstractContextManager[None]:
        """So many of the packets between these nodes and the rest are lost."""
        return self.cut(
            nodes, self.others(nodes), which=f"numgen random mod 100 < {percent}" * (percent < 100)
        )

    @contextlib.contextmanager
    def throttled(
        self, nodes: list[str], mbit_s: int, ways: tuple[str, ...] = ("in",), queue_ms: int = 300
    ) -> Iterator[None]:
        self.note_blow("cut", nodes=nodes, how="throttle")
        try:
            with self.site.thinned(nodes, mbit_s, ways, queue_ms):
                yield
        finally:
            self.note_blow("mended", nodes=nodes)

    def await_exits(self, roles: list[Role], seconds: float = 5) -> bool:
        return until(lambda: not any(role.process for role in roles), seconds)

    def advances(self, seconds: float, by: int = 2) -> bool:
        first = self.seen.version
        return until(lambda: self.seen.version >= first + by, seconds)

    def commits(self, count: int = 1, seconds: float = 0) -> bool:
        """Waits for so many more."""
        first, patience_s = self.seen.committed, seconds or 5 * self.mix["commit_s"] + 10
        came = until(lambda: self.seen.committed > first, patience_s, 0.002)
        return came and (count == 1 or self.commits(count - 1, seconds))

    def in_step(self, seconds: float = 20) -> bool:
        """Waits for every trainer to have a gradient applied, so that no earlier fault is still at work.

        That takes two each, since the first may have been decided before the fault.
        """
        deadline = now() + seconds

        def are_applied(since: float) -> bool:
            applied = self.seen.applied
            return until(lambda: all(applied.get(t.life, 0) > since for t in self.trainers), deadline - since)

        return are_applied(now()) and are_applied(now())

    def retune(self) -> None:
        """While everything is down: the trainers that come next bring another learning rate."""
        if self.mix["retune"]:
            self.rate *= 0.9
