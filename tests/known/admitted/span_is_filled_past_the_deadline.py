"""Through the ADIOS2 plugin, filling a span with its first value heeds no deadline.

Promised (P1): a step is blocked for no longer than `deadline_ms`, so never for more than 500 ms.
Happens: one `Put` of a span of 512 MB, with a first value, takes many times the deadline on a core. The deadline is made
small here; at the default it takes a few GB. The control asks for no first value.
Cause: clients/adios2/engine.cpp, `put_span`, fills it all, since the program may read it.
"""

import os
import subprocess
from importlib.util import find_spec
from pathlib import Path

import _tools as tools

from tests.producer.rig import World

DEADLINE_MS = 10
PROJECT = """cmake_minimum_required(VERSION 3.18)
project(span C CXX)
set(HEADRACE_ADIOS2 ON)
set(HEADRACE_FORTRAN OFF)
add_subdirectory("{clients}" clients)
find_package(ADIOS2 REQUIRED COMPONENTS CXX PATH_SUFFIXES cmake/adios2)
add_executable(span span.cpp)
target_link_libraries(span adios2::cxx)
target_link_options(span PRIVATE LINKER:--allow-shlib-undefined)
"""
WRITER = """#include <adios2.h>
#include <cstdio>
#include <ctime>
int main(int arguments, char **) {
    adios2::ADIOS adios;
    adios2::IO io = adios.DeclareIO("output");
    io.SetEngine("plugin");
    io.SetParameters({{"PluginName", "headrace"}, {"PluginLibrary", "headrace_adios2"}});
    io.SetParameter("kinds.fields.take", "u");
    auto u = io.DefineVariable<double>("u", {1 << 26}, {0}, {1 << 26});
    adios2::Engine engine = io.Open("output.bp", adios2::Mode::Write);
    engine.BeginStep();
    std::clock_t began = std::clock();
    engine.Put(u, arguments > 1, 0.5);
    std::printf("%f", 1e3 * (std::clock() - began) / CLOCKS_PER_SEC);
    engine.EndStep();
    engine.Close();
}
"""


def judge(scratch):
    wheel, build = Path(find_spec("adios2").origin).parent, scratch / "build"
    (scratch / "CMakeLists.txt").write_text(PROJECT.format(clients=Path("clients").resolve()))
    (scratch / "span.cpp").write_text(WRITER)
    options = [f"-DADIOS2_ROOT={wheel}", "-DCMAKE_BUILD_TYPE=Release"]
    subprocess.run(["cmake", "-S", scratch, "-B", build, *options], check=True, capture_output=True)
    subprocess.run(["cmake", "--build", build, "-j", "4"], check=True, capture_output=True)
    (scratch / "run").mkdir()
    World(scratch / "run", f"[simulation]\ndeadline_ms = {DEADLINE_MS}").close()
    env = os.environ | {"HEADRACE_RUN": scratch / "run", "ADIOS2_PLUGIN_PATH": build / "clients/adios2"}
    control, took = (
        float(subprocess.check_output([build / "span", *fill], env=env)) for fill in ([], ["fill"])
    )
    if control > DEADLINE_MS:
        raise tools.CannotTell(f"the control took {control:.0f} ms")
    return (
        took > 2 * DEADLINE_MS,
        f"the Put took {took:.0f} ms, with a deadline of {DEADLINE_MS} (control: {control:.1f})",
    )


tools.main(judge)
