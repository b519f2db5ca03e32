"""In Fortran, a field of a function's allocatable result compiles, and the trainer gets freed memory.

Promised: a sample arrives with the bytes that the program gave it, or the call is refused at once.

What happens: `headrace_field("e", energies())` is accepted. The result is freed before the put, which reads what
the allocator left there, or crashes if it was large. The control writes `(energies())`, which is copied.

Cause: the cure of bug 410. gfortran 12 passes `particles%x` rightly only to a `target` argument, which takes any
expression, and gives such a result the same descriptor as a variable.
"""

import sys

import _common as common
from _fortran import compiled

PROGRAM = f"""
program freed
    use headrace
    implicit none
    type(headrace_producer) :: out
    call out%open()
    call out%put(0, [headrace_field("e", {"(energies())" if "control" in sys.argv else "energies()"})])
    call out%close()
contains
    function energies()
        real, allocatable :: energies(:)
        allocate (energies(8), source=7.0)
    end function
end program
"""


def check(tmp):
    try:
        program = compiled(tmp, PROGRAM)
    except RuntimeError as error:
        if "no specific function" in str(error):
            return 0, "the compiler refused the function's result"
        raise
    samples, _, codes, _ = common.run(tmp, [program])
    wrong = sum(int(sample["fields"]["e"] != 7) for sample in samples)
    line = f"{wrong} of {len(samples)} samples had other values; the program exited with {codes['rank-0']}"
    return (1 if wrong or codes["rank-0"] < 0 else 0 if samples else 2), line


common.main(check)
