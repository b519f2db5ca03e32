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
    real(real32) :: tiles(4, 3, 5), phi(0:9, -1:4), u(10, 6, 3)
    real(real64) :: v(2, 10, 6), xv(7, 6)
    complex(real32) :: c4(5)
    complex(real64) :: c8(5)
    integer(int8) :: i1(5)
    integer(int16) :: i2(5)
    integer(int32) :: i4(2, 7)
    integer(int64) :: ends(0:3) = [0, 3, 3, 7]
    type(particle) :: dust(5)
    type(cell) :: cells(4, 3)
    real, pointer :: nothing(:) => null()
    real, allocatable :: never(:), none(:, :)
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

    call out%put(0, "x", tiles, stat=stat)
    call expect(HEADRACE_NOT_OPEN)
    call out%open(rank=3, stat=stat)
    call expect(HEADRACE_OK)
    call out%reserve(1000_int64)

    call out%put(0, "x", tiles, "section", tiles(4:1:-2, 2:, :), receipt=receipt)
    if (receipt%kept /= 5 .or. sum(headrace_index(receipt, [1, 2, 3, 4, 5, 6])) /= 15) error stop "receipt"
    call out%put(0_int64, "i1", i1, "i2", i2, "c4", c4, "c8", c8, "x", dust%x, "id   ", dust%id, kind="types", &
                 complex_arrays=2)
    call out%put(0, "psi", cells%psi, kind="cells", complex_arrays=1)
    call out%put(0, "x", i4, "end", ends(1:), kind="ragged", offsets=ends, ragged=[1, 0])
    call out%put(0, "x", i4, "t", 0.5, "y", i1, kind="sets", offsets=[ends(::3), 1_int64, 4_int64], ragged=[1, 0, 2])
    call out%put(0, "x", i4, "t", 0.5, kind="gaps", offsets=ends(::3))
    call out%put(0, "x", none, kind="empty", stat=stat)
    call expect(HEADRACE_OK)
    call out%declare("mesh", tile=[4, 2], halo=[1], ghosts=[1, 0], periodic=[.false., .true.], origin=[100, 7], &
                     whole=.true., &
                     attributes='{"phi": {"unitSI": 1.5}}')
    call out%put(0, "phi", phi, "u", u, "v", v, kind="mesh", component_axes=[0, 1, 0])
    call out%declare("particles", bunch=3, origin=[2_int64**40])
    call out%put(0, "xv", xv, "id", i4, kind="particles", component_axes=[1, 0])
    call out%declare("ions", bunch=3, target_after=1, match="id  ")
    call out%put(0, "id", dust%id, kind="ions")

    call out%put(1, "x", v, "section", v, stat=stat, errmsg=message)
    call expect(HEADRACE_BAD_ARGUMENT)
    print "(a)", trim(message)
    call out%put(1, "x", nothing, kind="k", stat=stat)
    call expect(HEADRACE_BAD_ARGUMENT)
    call out%put(1, "x", never, kind="k", stat=stat)
    call expect(HEADRACE_BAD_ARGUMENT)
    call out%put(1, "x", i4, kind="k", stat=stat, offsets=ends, ragged=[3])
    call expect(HEADRACE_BAD_ARGUMENT)
    call out%put(1, "x", i4, kind="k", stat=stat, component_axes=[2])
    call expect(HEADRACE_BAD_ARGUMENT)
    call out%put(1.5, "x", i4, kind="k", stat=stat)
    call expect(HEADRACE_BAD_ARGUMENT)
    call out%declare("k", tile=[4, 4], halo=[1, 1, 1], stat=stat, errmsg=message)
    print "(a)", trim(message)

    call out%put(1, "id", dust(5:1:-2)%id, kind="ions")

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
