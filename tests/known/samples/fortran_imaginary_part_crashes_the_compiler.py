"""In Fortran, a field of `psi%im` stops gfortran 12 with an internal error.

Promised: a real array with the `target` attribute can be put, also a strided one, and arrives exact.

What happens: a program with `put(0, "im", psi%im)` does not compile, and the message names no fix. The control
writes `aimag(psi)`.

Cause: the cure of bug 410. gfortran 12 passes `particles%x` rightly only to a `target` argument of assumed rank, and
crashes when a part of a complex array is given to one.
"""

import sys

import _common as common
from _fortran import compiled

PROGRAM = f"""
program parts
    use headrace
    implicit none
    type(headrace_producer) :: out
    complex, target :: psi(8) = (1.0, 7.0)
    call out%open()
    call out%put(0, "im", {"aimag(psi)" if "control" in sys.argv else "psi%im"})
    call out%close()
end program
"""


def check(tmp):
    try:
        program = compiled(tmp, PROGRAM)
    except RuntimeError as error:
        if str(error).startswith("gfortran failed") and "internal compiler error" in str(error):
            return 1, "gfortran stopped with an internal compiler error"
        raise
    samples, *_ = common.run(tmp, [program])
    wrong = sum(int(sample["fields"]["im"] != 7) for sample in samples)
    return (1 if wrong else 0 if samples else 2), f"{wrong} of {len(samples)} samples had other values"


common.main(check)
