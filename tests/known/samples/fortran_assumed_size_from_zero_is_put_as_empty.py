"""In Fortran, `a(0:*)` is put as empty if the program's own assumed-rank argument hides it from the compiler.

Promise: an array arrives, or the call fails and names the fix.
Cause: gfortran 12 passes it just as it does an empty `particles%x`, which must not be refused.
"""

import _common as common

PROGRAM = """
program main
    use headrace
    implicit none
    type(headrace_producer) :: out
    real :: rows(4, 6) = 1
    call out%open()
    call output(rows)
    call out%put(0, "rows", rows, kind="bounded")
    call out%close()
contains
    subroutine output(a)
        real :: a(0:3, 0:*)
        call pass_on(a)
    end subroutine

    subroutine pass_on(a)
        real :: a(..)
        integer :: stat
        call out%put(0, "rows", a, kind="unbounded", stat=stat)
        print "(a, i0)", "stat=", stat
    end subroutine
end program
"""


def check(tmp):
    built, source = common.build(tmp, fortran=True), tmp / "program.f90"
    source.write_text(PROGRAM)
    (module,), (library,) = built.rglob("headrace.mod"), built.rglob("libheadrace_fortran.so")
    linking = [library, f"-Wl,-rpath,{library.parent}"]
    common.shell("gfortran", f"-I{module.parent}", source, "-o", tmp / "program", *linking)
    samples, _, codes, logs = common.run(tmp, [tmp / "program"])
    if codes != {"rank-0": 0} or not samples:
        return 2, f"could not tell: {logs}"
    arrived, accepted = sum(each["kind"] == "unbounded" for each in samples), logs["rank-0"].count("stat=0")
    return int(arrived != 6 * accepted), f"{accepted} put of 6 rows succeeded, and {arrived} rows arrived"


common.main(check)
