"""In Fortran, a put inside `associate (a => transpose(cells%y))` sends other values, with the status 0.

Promise: a sample has the values that were put. Cause: gfortran 12 associates `a` with the wrong memory, so the
program itself reads the same wrong values. The control puts the transpose in parentheses.
"""

import _rig

SOURCE = """
program rank
  use headrace
  type cell
    real :: x, y
  end type
  type(cell) :: cells(2, 2)
  type(headrace_producer) :: out
  cells%x = reshape([1, 2, 3, 4], [2, 2])
  cells%y = 10*cells%x
  call out%open()
  associate (a => transpose(cells%y))
    print *, a(1, 1), a(2, 1), a(1, 2), a(2, 2)
    call out%put(0, "y", ARRAY)
  end associate
  call out%close()
end program
""".replace("ARRAY", "(transpose(cells%y))" if _rig.IS_CONTROL else "a")


def check(tmp):
    got = _rig.run(tmp, [_rig.compile_fortran(tmp, _rig.build(tmp, fortran=True), SOURCE)], timeout_s=50)
    values = sorted(v for s in got.samples for v in s["fields"]["y"].tolist())
    return (
        int(values != [10, 20, 30, 40]) if values else 2
    ), f"{values} arrived; the program read {got.rank_logs}"


_rig.main(check)
