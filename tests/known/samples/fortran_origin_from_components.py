"""In Fortran, `origin=axis%first` silently gives samples wrong positions.

Promised (docs/guides/c-and-fortran.md): `origin` says where a box lies, and arrives in `samples.position`. Sections
such as `particles%x` are said to work, and the guide warns only of sections of pointers to components.

A code that keeps one record for each axis passes `origin=axis%first`. Each sample then arrives with the bytes of
another component as its position, and with no error. `tile=axis%cells`, from the same records, is right. The origin
also pairs a box with its target.

Cause: `origin` is `class(*)` in `declare` and `put` (clients/fortran/headrace.f90), and gfortran 12 passes an array of
components to such an argument without its stride. An `integer` argument is passed rightly.
"""

import _common as common

PROGRAM = """
program boxes
    use headrace
    implicit none
    type axis_t
        integer :: first, last, cells
    end type
    type(axis_t) :: axis(2)
    type(headrace_producer) :: out
    real, target :: u(4, 8)
    u = 1
    axis = [axis_t(100, 103, 4), axis_t(200, 207, 8)]
    call out%open()
    call out%declare("listed", tile=axis%cells, origin=[axis(1)%first, axis(2)%first])
    call out%declare("declared", tile=axis%cells, origin=axis%first)
    call out%declare("put", tile=axis%cells)
    call out%put(0, [headrace_field("u", u)], kind="listed")
    call out%put(0, [headrace_field("u", u)], kind="declared")
    call out%put(0, [headrace_field("u", u)], kind="put", origin=axis%first)
    call out%close()
end program
"""


def check(tmp):
    built = common.build(tmp, fortran=True)
    (tmp / "boxes.f90").write_text(PROGRAM)
    options = [f"-I{next(built.rglob('headrace.mod')).parent}"]
    for folder in (built / "fortran", built / "c"):
        options += [f"-L{folder}", f"-Wl,-rpath,{folder}"]
    common.shell(
        "gfortran", tmp / "boxes.f90", "-o", tmp / "boxes", *options, "-lheadrace_fortran", "-lheadrace"
    )
    samples, *_ = common.run(tmp, [tmp / "boxes"])
    positions = dict(sorted((sample["kind"], sample["position"]) for sample in samples))
    if positions.get("listed") != (200, 100):
        return 2, f"could not tell: the control arrived as {positions}"
    return int(
        set(positions.values()) != {(200, 100)}
    ), f"every position should be (200, 100), and they were {positions}"


common.main(check)
