"""In Fortran, a field of a `matmul` of fixed size that is stored for a later statement sends other values.

Promised: a sample arrives with the bytes that the program gave it, or the call is refused at once.

What happens: under -O2, `fields(i) = headrace_field(names(i), matmul(a, v))` is accepted. The product's place on the
stack is used again before the put, so the trainer gets something else.
The control writes `(matmul(a, v))`, which is copied.

Cause: what is left of bug 416. gfortran puts such a product in a variable of its own, which ends with the statement
and is never freed, and passes it exactly as it passes a local array of the program's.
"""

import sys

import _common as common
from _fortran import compiled

FORM = "(matmul(a, v))" if "control" in sys.argv else "matmul(a, v)"
PROGRAM = f"""
program stored
    use headrace
    implicit none
    type(headrace_producer) :: out
    type(headrace_field) :: fields(2)
    character, parameter :: names(2) = ["e", "f"]
    real :: a(8, 8), v(8)
    integer :: i, stat
    a = 1 + command_argument_count()
    call out%open()
    do i = 1, 2
        v = i
        fields(i) = headrace_field(names(i), {FORM})
    end do
    call out%put(0, fields, stat=stat)
    call out%close()
    if (stat == HEADRACE_BAD_ARGUMENT) print *, "refused"
end program
"""


def check(tmp):
    try:
        program = compiled(tmp, PROGRAM)
    except RuntimeError as error:
        if "no specific function" in str(error):
            return 0, "the compiler refused the product"
        raise
    samples, _, codes, logs = common.run(tmp, [program])
    if not samples and "refused" in logs["rank-0"]:
        return 0, "the put was refused"
    wrong = sum(int((each["fields"]["e"], each["fields"]["f"]) != (8, 16)) for each in samples)
    line = f"{wrong} of {len(samples)} samples had other values; the program exited with {codes['rank-0']}"
    return (1 if wrong else 0 if samples else 2), line


common.main(check)
