"""A real Slurm cluster on this machine, which sees only its own network.

Each of its machines is a set of namespaces: an address, a host name and processes of its own, over the one
file system. A machine's first process waits on a pipe, and when that closes, the kernel kills all the rest.
So a node can lose power, and nothing outlives the test however that ends.

It uses the Slurm that is first on PATH, of any release from 22.05 on.
"""

import os
import secrets
import shlex
import shutil
import stat
import subprocess

import psutil

from tests.system.rig import ENV, until

UNSHARE = ["unshare", "--net", "--uts", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
PROGRAMS = ("slurmctld", "slurmd", "sbatch", "munged", "ip", "nsenter", "unshare")
PATH = os.pathsep.join([os.environ["PATH"], "/usr/sbin"])

CONFIGURATION = """
ClusterName=test
SlurmctldHost=login
SlurmUser=root
StateSaveLocation={directory}/state
# PMIx puts a Unix socket here, whose path may have 107 bytes at most.
SlurmdSpoolDir=/run/spool-%n
SlurmctldLogFile={directory}/slurmctld.log
SlurmdLogFile={directory}/slurmd-%n.log
SlurmdPidFile=/run/slurmd-%n.pid
MailProg=/bin/true
TmpFS=/dev/shm
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SlurmdParameters=config_overrides
# Slurm's usual waits, cut short: before a requeued job may start, and between looks at the queue.
AuthInfo=cred_expire=5,socket=/dev/shm/munge
SchedulerParameters=sched_interval=1,bf_interval=1,batch_sched_delay=0
KillWait=5
NodeName=node[1-{nodes}] CPUs=4 {gres}
GresTypes=gpu
{partitions}
"""
PARTITIONS = "PartitionName=all Nodes=ALL Default=YES"
# A job in `urgent` takes nodes from one in `all`, which first has so many seconds of notice.
PREEMPTING = """
PreemptType=preempt/partition_prio
PreemptMode=REQUEUE
PartitionName=all Nodes=ALL Default=YES PriorityTier=1 GraceTime={notice_s}
PartitionName=urgent Nodes=ALL PriorityTier=2 PreemptMode=OFF
"""


def why_not():
    """What this machine lacks for a Site, if anything."""
    if missing := [program for program in PROGRAMS if not shutil.which(program, path=PATH)]:
        return f"needs Slurm, munge and iproute2; there is no {missing[0]}"
    trial = [*UNSHARE, "sh", "-c", "ip link add br0 type bridge && ip link add type veth"]
    if os.geteuid() or subprocess.run(trial, capture_output=True, env={"PATH": PATH}).returncode:
        return "needs root, with the right to make namespaces"
    return ""


class Site:
    def __init__(self, directory):
        self.directory, self._machines, self._pids = directory, {}, {}
        inherited = {name: value for name, value in os.environ.items() if not name.startswith("SLURM")}
        self._env = (
            inherited
            | ENV
            | {"PATH": PATH, "SLURM_CONF": str(directory / "slurm.conf"), "TMPDIR": "/dev/shm"}
        )

    def start(self, nodes, gpus=0, notice_s=0, is_usual=False):
        """A node's GPUs are device files that nothing opens.

        A usual site gives a job that it ends 30 s, and keeps track of a process whose parent has died.
        """
        directory, names = self.directory, ["login", *(f"node{i}" for i in range(1, nodes + 1))]
        for made in ("state", "run/munge"):
            (directory / made).mkdir(parents=True)
        addresses = {name: f"10.0.0.{i}" for i, name in enumerate(names, 1)}
        hosts = [f"{ip} {name} {name}.fast\n" for name, ip in {"localhost": "127.0.0.1", **addresses}.items()]
        (directory / "hosts").write_text("".join(hosts))
        gres = f"Gres=gpu:{gpus}" if gpus else ""
        partitions = PREEMPTING.format(notice_s=notice_s) if notice_s else PARTITIONS
        text = CONFIGURATION.format(directory=directory, nodes=nodes, gres=gres, partitions=partitions)
        if is_usual:
            text = text.replace("KillWait=5", "").replace("proctrack/linuxproc", "proctrack/pgid")
        (directory / "slurm.conf").write_text(text)
        for number in range(gpus):
            os.mknod(directory / f"gpu{number}", stat.S_IFCHR | 0o600, os.makedev(240, number))
        if gpus:
            (directory / "gres.conf").write_text(f"Name=gpu File={directory}/gpu[0-{gpus - 1}]\n")
        (directory / "run/munge/key").write_bytes(secrets.token_bytes(64))
        for name in names:
            self._power_on(name)
        self._ip("login", "link add eth0 type bridge")
        for name in names[1:]:
            self._ip("login", f"link add {name} type veth peer name eth0 netns {self._pids[name]}")
            self._ip("login", f"link set {name} master eth0 up")
        for name, address in addresses.items():
            self._ip(name, "link set lo up", "link set eth0 up", f"address add {address}/24 dev eth0")
        files = [f"--{what}-file=/dev/shm/munge.{what}" for what in ("log", "seed", "pid")]
        for name in names:  # to a shared one, a step's credential at its second node looks replayed
            self.run("munged", "-f", "--key-file=/run/munge/key", "--socket=/dev/shm/munge", *files, on=name)
        if self.release() >= (24, 5):  # earlier ones use no cgroups unless told to, and lack this value
            (directory / "cgroup.conf").write_text("CgroupPlugin=disabled\n")
        self.run("slurmctld")
        for name in names[1:]:
            self.run("slurmd", on=name)
        until(
            lambda: self.run("sinfo", "-hN", "-pall", "-o%t").split() == ["idle"] * nodes, "for Slurm's nodes"
        )

    def run(self, *argv, on="login"):
        enter = ["nsenter", f"--target={self._pids[on]}", "--net", "--uts", "--mount", "--pid"]
        done = subprocess.run(
            [*enter, "env", f"--chdir={self.directory}", *map(str, argv)],
            env=self._env,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=120,
        )
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout.strip()

    def release(self):
        """Such as (22, 5)."""
        return tuple(map(int, self.run("sbatch", "--version").split()[-1].split(".")[:2]))

    def processes(self, name):
        return psutil.Process(self._pids[name]).children(recursive=True)

    def power_off(self, name):
        self._machines.pop(name).communicate()

    def close(self):
        for name in list(self._machines):
            self.power_off(name)

    def _power_on(self, name):
        directory = shlex.quote(str(self.directory))
        boot = f"""
            set -e
            mount --bind {directory}/hosts /etc/hosts
            mount --bind {directory}/run /run
            mount -t tmpfs none /dev/shm
            hostname {name}
            echo up
            read
        """
        self._machines[name] = machine = subprocess.Popen(
            [*UNSHARE, "bash", "-c", boot], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        assert machine.stdout.readline() == "up\n"
        self._pids[name] = psutil.Process(machine.pid).children()[0].pid

    def _ip(self, name, *commands):
        argv = ["nsenter", f"--target={self._pids[name]}", "--net", "ip", "-batch", "-"]
        subprocess.run(argv, input="\n".join(commands) + "\n", text=True, env=self._env, check=True)
