!> Puts components of arrays of records, in the ways that gfortran 12 passes wrongly if it is let.
program components
    use, intrinsic :: iso_fortran_env
    use headrace
    implicit none

    type :: particle
        real :: mass, x, v
    end type

    type :: species
        type(particle), allocatable :: particles(:)
    end type

    type :: extent
        integer :: cells, first
        integer(int64) :: far
    end type

    type(headrace_producer) :: out
    type(headrace_receipt) :: receipt
    type(particle), allocatable, target :: owned(:)
    type(particle), allocatable, target :: cells(:, :)
    type(particle), pointer :: pointed(:)
    type(species), target :: ions
    complex, allocatable, target :: psi(:), waves(:, :)
    real, pointer :: x(:)
    real, target :: u(1, 1) = 0
    type(extent) :: axis(2) = [extent(1, 100, 300), extent(1, 200, 400)]
    integer :: step, i, stat

    allocate (pointed(3))
    owned = [(particle(-1, i, -2), i=0, 2)]
    pointed = owned
    ions%particles = [particle(-1, -1, -1), owned]
    psi = cmplx([0, 1, 2], [0, 2, 4])
    x => ions%particles%x

    call out%open()
    do step = 0, 1
        call out%put(step, "owned", owned%x, "pointed", pointed%x, "re", psi%re, "im", aimag(psi)/2, "section", x(2:), &
                     kind="rows")
    end do
    if (any(owned%mass /= -1) .or. any(pointed%mass /= -1) .or. psi(2) /= (1, 2)) error stop "harmed"
    deallocate (owned, pointed, psi)

    call put_tail(x)
    cells = reshape([(particle(-1, i, -2), i=0, 2)], [3, 1])
    waves = cmplx(-1, cells%x)
    call out%put(2, "x", transpose(cells%x), kind="transposed", stat=stat)
    if (stat /= HEADRACE_BAD_ARGUMENT) error stop "another component was taken"
    call out%put(2, "x", transpose(waves%re), kind="transposed", stat=stat)
    if (stat /= HEADRACE_BAD_ARGUMENT) error stop "the address of a part of a complex number was trusted"
    call out%put(2, "x", (transpose(cells%x)), kind="transposed")

    call out%declare("declared", tile=axis%cells, origin=axis%first)
    call out%put(2, "u", u, kind="declared")
    call out%declare("placed", tile=axis%cells)
    call out%put(2, "u", u, kind="placed", origin=axis%far, receipt=receipt)
    do while (.not. out%staged(receipt))
    end do
    call out%close()

contains

    !> Here the compiler does not know that the pointer is to a component.
    subroutine put_tail(column)
        real, pointer, intent(in) :: column(:)
        call out%put(2, "tail", column(2:), kind="tail", stat=stat)
        if (stat /= HEADRACE_BAD_ARGUMENT) error stop "a wrong address was taken"
        call out%put(2, "tail", (column(2:)), kind="tail")
    end subroutine
end program
