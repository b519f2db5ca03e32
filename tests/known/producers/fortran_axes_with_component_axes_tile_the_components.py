"""In Fortran, `axes=[1, 2, 3]` beside `component_axes=[1]` cuts tiles along y, z and the components, with no error.

Promise: "Write `tile`, `halo`, `ghosts`, `periodic` and `origin` in your array's order", and `component_axes` says "how
many of its last axes are components" (docs/guides/c-and-fortran.md). `axes` "are those that the tile's sizes are
for, counted from 1" (`declare` in headrace.f90). "A tile has its own cells, halo, position and attributes."

What happens: a code has `u(nx, ny, nz, 8)`, and says both true things of it: that axes 1 to 3 are the mesh's, and
that the last holds components. With `tile=[8, 8, 8]` on a box of 8 x 16 x 8 cells, every call succeeds, and samples
have the expected shape. But the tile's sizes, and the origin, were applied to other axes: the second tile, which
lies at y = 8, is said to lie at z = 8. Other sizes give slabs through the whole box, or cut the components apart.
The control leaves `axes` out.

Cause: `declare` (clients/fortran/headrace.f90) turns `axes` into C's as if the array were only reversed. But
`headrace_describe` (descriptor.c) also moves the component axes to the end, so `axes` then names other ones.
"""

from _rig import IS_CONTROL, compile_program, main, run

SOURCE = f"""
program rank
    use headrace
    implicit none
    type(headrace_producer) :: out
    real :: u(8, 16, 8, 8)
    integer :: i, j, k, v, step, stat, unit
    do concurrent(i=1:8, j=1:16, k=1:8, v=1:8)
        u(i, j, k, v) = 1000000*(k - 1) + 10000*(j - 1) + 100*(i - 1) + v - 1
    end do
    call out%open()
    call out%declare("box", tile=[8, 8, 8]{"" if IS_CONTROL else ", axes=[1, 2, 3]"})
    do step = 1, 4
        call out%put(step, "u", u, kind="box", component_axes=[1], stat=stat)
    end do
    open (newunit=unit, file="stat")
    write (unit, *) stat
    close (unit)
    call out%close()
end program
"""


def check(tmp):
    got = run(tmp, [compile_program(tmp, "rank.f90", SOURCE)], env={"KEEP": "u"}).samples
    if stat := int((tmp / "stat").read_text()):
        return (2 if IS_CONTROL else 0), f"the put was refused, with stat {stat}"
    firsts = [int(sample["fields"]["u"].flat[0]) for sample in got]
    places = [
        ((at // 10**6, at // 10**4 % 100, at // 100 % 100), s["position"]) for at, s in zip(firsts, got)
    ]
    wrong = [pair for pair in places if pair[0] != pair[1]]
    example = ": the tile at (z, y, x) = {} has the position {}".format(*wrong[0]) if wrong else ""
    return (
        1 if wrong else 0 if got else 2
    ), f"{len(wrong)} of {len(got)} tiles have a wrong position{example}"


main(check)
