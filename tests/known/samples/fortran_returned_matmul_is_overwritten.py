"""In Fortran, a field of a `matmul` of fixed size that a function of the program's returns sends other values.

Promised: a sample arrives with the bytes that the program gave it, or the call is refused at once.

What happens: under -O2, a function makes `headrace_field("e", matmul(a, v))` and returns it. The product lay in that function's
frame, which later calls overwrite, so the trainer gets something else. The control writes `(matmul(a, v))`, which is copied.

Cause: what is left of bug 416. gfortran passes such a product exactly as it passes a local array of the program's, and
clients/fortran/freed.c sees it go only if another field takes its place.
"""

import sys

import _common as common
from _fortran import compiled

FORM = "(matmul(a, v))" if "control" in sys.argv else "matmul(a, v)"
PROGRAM = f"""
module products
    use headrace
    implicit none
contains
    type(headrace_field) function product_of(a, v)
        real, intent(in) :: a(8, 8), v(8)
        product_of = headrace_field("e", {FORM})
    end function
end module

program returned
    use products
    implicit none
    type(headrace_producer) :: out
    procedure(product_of), pointer :: make  ! so that it is not inlined, as from another file
    real :: a(8, 8), v(8)
    integer :: stat
    a = 1
    v = 1
    make => null()
    if (command_argument_count() == 0) make => product_of
    call out%open()
    call out%put(0, [make(a, v)], stat=stat)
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
    wrong = sum(int(each["fields"]["e"] != 8) for each in samples)
    line = f"{wrong} of {len(samples)} samples had other values; the program exited with {codes['rank-0']}"
    return (1 if wrong else 0 if samples else 2), line


common.main(check)
