!> Puts Fortran arrays of every kind and shape, for test_programs.py to compare with NumPy's. Values count up in memory.
program shapes
    use, intrinsic :: iso_fortran_env
    use headrace
    implicit none

    type :: particle
        real(real64) :: x
        integer(int32) :: id  ! not at the start, which is what a compiler can get wrong
    end type

    type :: cell
        real(real32) :: weight(3)
        complex(real32) :: psi  ! so the stride is no multiple of its size
    end type

    type(headrace_producer) :: out
    type(headrace_receipt) :: receipt
    real(real32), target :: tiles(4, 3, 5), phi(0:9, -1:4), u(10, 6, 3)
    real(real64), target :: v(2, 10, 6), xv(7, 6)
    complex(real32), target :: c4(5)
    complex(real64), target :: c8(5)
    integer(int8), target :: i1(5)
    integer(int16), target :: i2(5)
    integer(int32), target :: i4(2, 7)
    integer(int64), target :: ends(0:3) = [0, 3, 3, 7]
    type(particle), target :: dust(5)
    type(cell), target :: cells(4, 3)
    real, pointer :: nothing(:) => null()
    real, allocatable, target :: never(:), none(:, :)
    character(200) :: message
    integer :: i, stat

    tiles = reshape([(i, i=0, 59)], shape(tiles))
    phi = reshape([(i, i=0, 59)], shape(phi))
    u = reshape([(i, i=0, 179)], shape(u))
    v = reshape([(i, i=0, 119)], shape(v))
    xv = reshape([(i, i=0, 41)], shape(xv))
    i4 = reshape([(i, i=0, 13)], shape(i4))
    i1 = [(int(i, int8), i=0, 4)]
    i2 = i1
    c4 = cmplx(i1, -1)
    c8 = c4
    dust = [(particle(i, 10*i), i=0, 4)]
    cells = reshape([(cell(-1, i), i=0, 11)], shape(cells))
    allocate (none(3, 0:-1))

    call out%put(0, [headrace_field("x", tiles)], stat=stat)
    call expect(HEADRACE_NOT_OPEN)
    call out%open(rank=3, stat=stat)
    call expect(HEADRACE_OK)
    call out%reserve(1000_int64)

    call out%put(0, [headrace_field("x", tiles), headrace_field("section", tiles(4:1:-2, 2:, :))], receipt=receipt)
    if (receipt%kept /= 5 .or. sum(headrace_index(receipt, [1, 2, 3, 4, 5, 6])) /= 15) error stop "receipt"
    call out%put(0_int64, [headrace_field("i1", i1), headrace_field("i2", i2), headrace_field("c4", c4), &
                           headrace_field("c8", c8), headrace_field("x", dust%x), headrace_field("id   ", dust%id)], "types")
    call out%put(0, [headrace_field("psi", cells%psi)], "cells")
    call out%put(0, [headrace_field("x", i4, offsets=ends), headrace_field("end", ends(1:))], "ragged")
    call out%put(0, [headrace_field("x", none)], "empty", stat=stat)
    call expect(HEADRACE_OK)
    call out%declare("mesh", tile=[4, 2], halo=[1], ghosts=[1, 0], periodic=[.false., .true.], origin=[100, 7], &
                     attributes='{"phi": {"unitSI": 1.5}}')
    call out%put(0, [headrace_field("phi", phi), headrace_field("u", u, component_axes=1), headrace_field("v", v)], "mesh")
    call out%declare("particles", bunch=3, origin=[2_int64**40])
    call out%put(0, [headrace_field("xv", xv, component_axes=1), headrace_field("id", i4)], "particles")
    call out%declare("ions", bunch=3, target_after=1, match="id  ")
    call out%put(0, [headrace_field("id", dust%id)], "ions")

    call out%put(1, [headrace_field("x", v), headrace_field("section", v)], stat=stat, errmsg=message)
    call expect(HEADRACE_BAD_ARGUMENT)
    print "(a)", trim(message)
    call out%put(1, [headrace_field("x", nothing)], "k", stat=stat)
    call expect(HEADRACE_BAD_ARGUMENT)
    call out%put(1, [headrace_field("x", never)], "k", stat=stat)
    call expect(HEADRACE_BAD_ARGUMENT)
    call out%put(1, [headrace_field("x", i4, offsets=ends(::3))], "k", stat=stat)
    call expect(HEADRACE_BAD_ARGUMENT)
    call out%put(1, [headrace_field("x", i4, component_axes=2)], "k", stat=stat)
    call expect(HEADRACE_BAD_ARGUMENT)
    call out%put(1.5, [headrace_field("x", i4)], "k", stat=stat)
    call expect(HEADRACE_BAD_ARGUMENT)
    call out%declare("k", tile=[4, 4], halo=[1, 1, 1])  ! says so, and goes on

    call out%put(1, [headrace_field("id", dust(5:1:-2)%id)], "ions")

    do while (.not. out%staged(receipt))
    end do
    call out%close()
    call out%free()

contains

    subroutine expect(wanted)
        integer, intent(in) :: wanted
        if (stat /= wanted) error stop "status"
    end subroutine
end program
