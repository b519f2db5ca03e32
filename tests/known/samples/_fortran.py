"""Compiles a Fortran program against the module."""

import _common as common


def compiled(tmp, source):
    built = common.build(tmp, fortran=True)
    (tmp / "program.f90").write_text(source)
    options = [f"-I{next(built.rglob('headrace.mod')).parent}", f"-J{tmp}", "-O2"]
    for folder in (built / "fortran", built / "c"):
        options += [f"-L{folder}", f"-Wl,-rpath,{folder}"]
    libraries = ["-lheadrace_fortran", "-lheadrace"]
    common.shell("gfortran", tmp / "program.f90", "-o", tmp / "program", *options, *libraries)
    return tmp / "program"
