"""Builds the plugin against the adios2 wheel, and starts real writers as the ranks of a running system."""

import fcntl
import os
import subprocess
import sys
from collections import Counter
from importlib.util import find_spec
from pathlib import Path
from xml.sax.saxutils import quoteattr

from tests.bridge import rig as bridge
from tests.clients.build import need, run
from tests.plugin import truth
from tests.system.rig import PATIENCE_S, until

PLUGIN = {"PluginName": "headrace", "PluginLibrary": "headrace_adios2"}


def build(tmp_path_factory):
    """Once for all workers. Returns the folder with the writers, and with the installed plugin in `lib`."""
    need("c++", "cmake")
    base = tmp_path_factory.getbasetemp()
    shared = (base.parent if "PYTEST_XDIST_WORKER" in os.environ else base) / "plugin"
    shared.mkdir(exist_ok=True)
    with (shared / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (shared / "lib").exists():
            wheel = Path(find_spec("adios2").origin).parent
            options = [f"-DADIOS2_ROOT={wheel}", "-DCMAKE_INSTALL_LIBDIR=lib", "-DCMAKE_BUILD_TYPE=Release"]
            run("cmake", "-S", Path(__file__).parent, "-B", shared, *options)
            run("cmake", "--build", shared, "-j", "4")
            run("cmake", "--install", shared, "--prefix", shared)
    return shared


def write_xml(path, **ios):
    lines = ["<adios-config>"]
    for name, parameters in ios.items():
        lines.append(f'<io name="{name}"><engine type="plugin">')
        lines += [f'<parameter key="{k}" value={quoteattr(v)}/>' for k, v in (PLUGIN | parameters).items()]
        lines.append("</engine></io>")
    path.write_text("\n".join([*lines, "</adios-config>"]))
    return path


class Writer:
    """Makes a step for each line that it is sent, and answers with the step and its time in ADIOS2."""

    def __init__(self, process):
        self.process, self.written, self.raw_ms, self.unexcused_ms = process, [], [], []

    def _core_waits_ms(self):
        return int(Path(f"/proc/{self.process.pid}/schedstat").read_text().split()[1]) / 1e6

    def write(self, steps=1, line=""):
        for _ in range(steps):
            waited_ms = self._core_waits_ms()
            print(line, file=self.process.stdin, flush=True)
            answer = self.process.stdout.readline().split()
            assert answer, self.process.stderr.read()
            self.written.append(int(answer[0]))
            for spent_ms in map(float, answer[1:]):
                self.raw_ms.append(spent_ms)
                self.unexcused_ms.append(spent_ms - (self._core_waits_ms() - waited_ms))

    def close(self, exit_code=0):
        """Returns what it said on standard error. Closing counts towards the last step."""
        closing_ms, said = self.process.communicate(timeout=PATIENCE_S)
        assert self.process.returncode == exit_code, said
        for times in (self.raw_ms, self.unexcused_ms) if closing_ms else ():
            times[-1] += float(closing_ms)
        return said


class Rig(bridge.Rig):
    def __init__(self, directory, built):
        super().__init__(directory)
        self.built, self.variables = built, {"ADIOS2_PLUGIN_PATH": str(built / "lib")}

    def serve(self, ranks, **simulation):
        """Starts all but the ranks."""
        running = self.launch(settings={"simulation": {"ranks": ranks, **simulation}})
        until(lambda: all(running.status().get(role) for role in ("feeders", "trainers")))
        return running

    def xml(self, rank, **ios):
        return write_xml(self.root / f"{rank}.xml", **ios)

    def rank(self, rank, *command, **variables):
        where = {"HEADRACE_RUN": self.directory, "HEADRACE_NODE": "feeder-0", "HEADRACE_RANK": rank}
        settings = [f"{name}={value}" for name, value in (self.variables | where | variables).items()]
        pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
        return Writer(self.start(["env", *settings, *map(str, command)], cwd=self.root, **pipes))

    def cpp(self, rank, output=truth.OUTPUT, **variables):
        xml = self.xml(rank, output=output, fortran=truth.FORTRAN)
        return self.rank(rank, self.built / "writer", xml, rank, **variables)

    def python(self, rank):
        xml = self.xml(rank, output=truth.OUTPUT)
        return self.rank(rank, sys.executable, "-m", "tests.plugin.writer", xml, rank)

    def check(self, ledger, expected):
        """`expected` has the fields of each (kind, rank, step, *position) that was written.

        The ledger must have them all as offered, and as used just those that the trainer had, each exact.
        Returns the keys of those.
        """
        offered, used, had = Counter(), Counter(), {}
        for put in ledger.lots():
            offered[put.kind, put.rank, put.step] += put.count
            used[put.kind, put.rank, put.step] += sum(
                len(indices) for fate, indices in ledger.fates(put) if fate.state == "used"
            )
        assert +offered == Counter(key[:3] for key in expected)
        for kind in {key[0] for key in expected}:
            had |= {(kind, s.rank, s.step, *s.position): s.fields for s in self.samples(kind)}
        assert +used == Counter(key[:3] for key in had)
        assert [key for key in had if bridge.exactly(had[key]) != bridge.exactly(expected[key])] == []
        return set(had)


def drops(ledger):
    """The reasons for which each (kind, step) lost samples."""
    found = {}
    for put in ledger.lots():
        for fate, _ in ledger.fates(put):
            if fate.state != "used":
                found.setdefault((put.kind, put.step), set()).add(fate.reason)
    return found
