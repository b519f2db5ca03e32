"""A unit that changes while no bridge is there arrives with its old value, from the restarted bridge.

Promised (guides/adios2-and-openpmd.md, "Units"): if an attribute that is about units changes, the bridge stops with an error.

What happens: a plain ADIOS2 writer changes `T/unitSI` once, between a bridge's death and its successor's joining. The later
samples are trained on with the old unit.

Cause: SST sends attributes only with the step that changes one, and a reader cannot ask for them. So the successor goes on
with those that bridge/remembered.py noted, and what it hears is the same whether or not they have changed since.
"""

import os
import signal
import subprocess
import sys
import time

import _common as common

import headrace

WRITER = """
#include <adios2.h>
#include <iostream>
int main(int, char **argv) {
    adios2::ADIOS adios;
    adios2::IO io = adios.DeclareIO("output");
    io.SetEngine("SST");
    io.SetParameters({{"NetworkInterface", "lo"}});
    auto T = io.DefineVariable<double>("T", {1}, {0}, {1});
    adios2::Engine engine = io.Open(argv[1], adios2::Mode::Write);
    for (double unit, was = 0; std::cin >> unit; was = unit) {
        engine.BeginStep();
        if (unit != was) io.DefineAttribute<double>("unitSI", unit, "T", "/", true);
        engine.Put(T, &unit, adios2::Mode::Sync);  // so that a sample shows which unit is its own
        engine.EndStep();
        std::cout << std::endl;
    }
    engine.Close();
}
"""
FILE = 'wait_s = 30\n[kinds.fields]\ntake = ["T"]\n[sst]\nNetworkInterface = "lo"\n'


def check(tmp):
    (tmp / "bridge.toml").write_text(FILE)
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    writer = subprocess.Popen([common.compile_adios2(tmp, WRITER), tmp / "sim"], **pipes)
    bridge = [sys.executable, "-m", "headrace", "bridge", str(tmp / "sim"), str(tmp / "bridge.toml")]

    def write(unit):
        print(unit, file=writer.stdin, flush=True)
        writer.stdout.readline()
        time.sleep(0.5)

    def write_until_trained_on(unit):
        for _ in range(80):
            write(unit)
            if found := [s for s in common.samples(tmp) if s["fields"]["T"] == unit]:
                return found
        raise RuntimeError(f"no sample came with the unit {unit}")

    try:
        with headrace.LocalRun(
            tmp / "run", simulation=bridge, training=common.trainer(tmp), env=common.ENV, restart_ranks=True
        ) as running:
            write_until_trained_on(1)
            running.hold("rank-0")
            os.kill(running.pid("rank-0"), signal.SIGKILL)
            time.sleep(1)
            write(1000)
            running.release("rank-0")
            given = write_until_trained_on(1000)[0]["attributes"]["T"]
    finally:
        writer.kill()
        writer.wait()
    return int(given == {"unitSI": 1}), f"a sample whose unitSI is 1000 was trained on with {given}"


common.main(check)
