"""In Fortran, fields of components hold the simulation up for longer than 500 ms.

Promised: the simulation waits at most 500 ms a step.

What happens: the program puts the 12 components of 8 million particles. Each is copied before the put begins,
and no deadline bounds that. The control has the same values in a plain array.

Cause: the cure of bug 410. gfortran 12 passes `particles%x` rightly only as a temporary, which its own code fills.
"""

import sys

import _common as common
from _fortran import compiled

from headrace.launch.rundir import create_run

ARRAY = "plain({}, :)" if "control" in sys.argv else "particles%c({})"
FIELDS = ", &\n".join(f'"c{at}", {ARRAY.format(at)}' for at in range(1, 13))
PROGRAM = f"""
program slow
    use headrace
    implicit none
    type particle
        real(8) :: c(12) = 1
    end type
    type(particle), allocatable, target :: particles(:)
    real(8), allocatable, target :: plain(:, :)
    type(headrace_producer) :: out
    real :: began, ended
    allocate ({"plain(12, 8000000), source=1d0" if "control" in sys.argv else "particles(8000000)"})
    call out%open()
    call cpu_time(began)
    call out%put(0, {FIELDS})
    call cpu_time(ended)
    print *, nint(1000*(ended - began))
    call out%close()
end program
"""


def check(tmp):
    (tmp / "run").mkdir()
    create_run(tmp / "run", {"simulation": {"ring_mb": 64}})
    spent_ms = int(
        common.shell("env", f"HEADRACE_RUN={tmp / 'run'}", "HEADRACE_RANK=0", compiled(tmp, PROGRAM))
    )
    return int(spent_ms > 500), f"the put took {spent_ms} ms of the simulation's own processor time"


common.main(check)
