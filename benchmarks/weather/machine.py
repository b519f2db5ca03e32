"""The nodes of one run, each behind a capped link, and what a spell does to one. Only inside namespaces."""

import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from signal import SIGCONT, SIGKILL, SIGSTOP

import psutil
from msgspec import Struct

import headrace
from benchmarks.harness import nodes
from benchmarks.harness.drive import Setting
from benchmarks.harness.faults import Strike
from benchmarks.harness.records import Desk, sleep_until
from benchmarks.harness.workload import Workload
from benchmarks.weather.learner import slowdowns
from benchmarks.weather.schedule import Spell, Stretch
from check.cluster.site import ROUTER, Site, sh

ROLES = "benchmarks.weather.roles"
MTU = 9000
LEADER_PATIENCE_S = 10.0


class Trial(Struct, frozen=True):
    """All that decides one run."""

    system: str
    workload: Workload
    mbit_s: int  # of each link, each way
    single_packets: bool  # so that a loss is of one packet, not of 64 KB. It costs much more CPU.
    stretches: list[Stretch]


class Machine(Setting):
    def __init__(self, trial: Trial, desk: Desk) -> None:
        self.trainer = [ROLES, trial.system]
        self.site = site = Site(desk.directory, nodes.names(trial.workload), with_disks=[])
        self._trial, self._slowdowns = trial, slowdowns(desk, trial.workload)
        gloo = trial.workload.peer.gloo
        for node in site.nodes:
            sh("ip", "link", "set", node, "mtu", MTU)
            sh(*site.enter(node), "ip", "link", "set", "eth0", "mtu", MTU)
            if trial.single_packets:
                sh(*site.enter(node), "ip", "link", "set", "eth0", "gso_max_segs", 1)
            if trial.system != "headrace":  # torchft makes new links with each quorum, so the route chooses
                route = f"default via {ROUTER} dev eth0 onlink congctl {gloo.congestion_control}"
                sh(*site.enter(node), "ip", "route", "replace", *route.split())
            site.shape(node, trial.mbit_s)
        # torchft dials nodes by name, and PyTorch's store looks up the name of each caller.
        lines = [f"{form}{site.address(node)} {node}\n" for form in ("", "::ffff:") for node in site.nodes]
        (hosts := desk.directory / "hosts").write_text("".join(["127.0.0.1 localhost\n", *lines]))
        sh("mount", "--bind", hosts, "/etc/hosts")

    def place(self, name: str, argv: list[str]) -> list[str]:
        node = nodes.node_of(name, self._trial.workload)
        if self._trial.system != "headrace":
            named = ["unshare", "--uts", "sh", "-c", 'hostname "$0" && exec "$@"', node]
            argv = [*named, "env", "GLOO_SOCKET_IFNAME=eth0", *argv]
        return [*self.site.enter(node), *argv]

    def play(self, workload: Workload, run: "headrace.LocalRun", opens_at: float) -> list[Strike]:
        spells = [spell for stretch in self._trial.stretches for spell in stretch.spells]
        with ThreadPoolExecutor(len(spells) + 1) as threads:
            casts = []
            for spell in sorted(spells, key=lambda spell: spell.at_s):
                sleep_until(opens_at + spell.at_s)
                casts.append(threads.submit(self._cast, spell, run, opens_at + spell.at_s + spell.for_s))
        sleep_until(opens_at + workload.seconds)
        return [cast.result() for cast in casts]

    def _cast(self, spell: Spell, run: "headrace.LocalRun", ends_at: float) -> Strike:
        node = f"stager-{spell.who}" if isinstance(spell.who, int) else self._keeper(spell.who, run)
        pids = {
            name: pid for name, pid in run.pids().items() if nodes.node_of(name, self._trial.workload) == node
        }
        if spell.kind == "trainer_paused":
            processes = [psutil.Process(pids[f"trainer-{spell.who}"])]
        else:
            parents = [psutil.Process(pid) for pid in pids.values()]
            processes = parents + [child for parent in parents for child in parent.children(recursive=True)]
        held = list(pids) if spell.kind == "dead" and self._trial.system == "headrace" else []
        for name in held:
            run.hold(name)
        on_s, off_s = spell.turns_s or (spell.for_s, 0)
        began = time.monotonic()
        while (now := time.monotonic()) < ends_at:
            with self._under(spell, node, processes):
                sleep_until(min(now + on_s, ends_at))
            sleep_until(min(time.monotonic() + off_s, ends_at))
        for name in held:
            run.release(name)
        return Strike("kill" if spell.kind == "dead" else spell.kind, list(pids), began, time.monotonic())

    def _keeper(self, part: str, run: "headrace.LocalRun") -> str:
        give_up_at = time.monotonic() + LEADER_PATIENCE_S
        while time.monotonic() < give_up_at:
            status = run.status()
            parts = {"leader": status.get("keeper"), "etcd_leader": status.get("etcd_leader")}
            if None not in parts.values():
                parts["standby"] = min(set(range(self._trial.workload.keepers)) - set(parts.values()))
                return f"keeper-{parts[part]}"
            time.sleep(0.05)
        raise RuntimeError(f"The run named no {part} for {LEADER_PATIENCE_S:g} s.")

    @contextmanager
    def _under(self, spell: Spell, node: str, processes: list[psutil.Process]) -> Iterator[None]:
        """Nothing is undone after an error, since the namespaces end with all that is in them."""
        site, mbit_s = self.site, self._trial.mbit_s
        match spell.kind:
            case "slow":
                self._slowdowns[spell.who] = round(1000 * (spell.amount - 1))
                yield
                self._slowdowns[spell.who] = 0
            case "thin":
                site.shape(node, mbit_s / spell.amount, spell.ways)
                yield
                site.shape(node, mbit_s, spell.ways)
            case "lossy":
                which = f"numgen random mod 100 < {spell.amount:.0f}" if spell.amount < 100 else ""
                cut = site.cut([([node], site.nodes), (site.nodes, [node])], which)
                yield
                site.mend(cut)
            case "paused" | "trainer_paused":
                _send(processes, SIGSTOP)
                yield
                _send(processes, SIGCONT)
            case "dead":
                _send(processes, SIGKILL)
                yield


def _send(processes: list[psutil.Process], number: int) -> None:
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(number)
