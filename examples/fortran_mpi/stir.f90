!> A density that vortices stir and sources feed, on a periodic square. Each MPI rank holds a slab of it.
!> The lines that name `out` are all that Headrace adds.
program stir
    use, intrinsic :: iso_c_binding, only: c_int
    use mpi_f08
    use headrace
    implicit none

    interface
        integer(c_int) function usleep(microseconds) bind(c)
            import :: c_int
            integer(c_int), value :: microseconds
        end function
    end interface

    integer, parameter :: nx = 128, ny = 16, ghosts = 2  ! ny is one rank's share
    integer, parameter :: steps = 800, put_every = 4
    real, parameter :: two_pi = 8*atan(1.0), speed = 0.2, diffusion = 0.03
    real :: n(nx, 1 - ghosts:ny + ghosts), u(nx, 1 - ghosts:ny + ghosts, 2)
    type(headrace_producer) :: out
    type(headrace_receipt) :: receipt
    integer :: rank, ranks, step, kept, ignored

    call MPI_Init()
    call MPI_Comm_rank(MPI_COMM_WORLD, rank)
    call MPI_Comm_size(MPI_COMM_WORLD, ranks)
    call start()

    call out%open(rank=rank)
    call out%reserve(4*3*(size(n) + size(u)))
    call out%declare("fields", tile=[16, 16], halo=[2], ghosts=[0, ghosts], periodic=[.true., .false.], &
                     whole=.true., origin=[0, rank*ny], target_after=put_every, &
                     attributes='{"u": {"unit": "cells per step"}}')
    kept = 0
    do step = 0, steps
        call exchange_ghosts()
        if (mod(step, put_every) == 0) then
            call out%put(step, "n", n, "u", u, kind="fields", receipt=receipt, component_axes=[0, 1])
            kept = kept + int(receipt%kept)
        end if
        call advance()
        ignored = usleep(12000)  ! stands in for physics that takes longer than this does
    end do
    call out%close()
    print "(a, i0, a, i0, a)", "Rank ", rank, " handed over ", kept, " tiles."
    call MPI_Finalize()

contains

    subroutine start()
        integer :: i, j
        real :: x, y
        call random_init(repeatable=.false., image_distinct=.true.)
        call random_number(n)
        n = n - 0.5
        do j = lbound(u, 2), ubound(u, 2)
            do i = 1, nx
                x = 2*two_pi*i/nx
                y = 2*two_pi*(rank*ny + j)/(ranks*ny)
                u(i, j, :) = speed*[sin(x)*cos(y), -cos(x)*sin(y)]
            end do
        end do
    end subroutine

    subroutine exchange_ghosts()
        integer :: above, below
        above = modulo(rank + 1, ranks)
        below = modulo(rank - 1, ranks)
        call MPI_Sendrecv(n(:, ny - ghosts + 1:ny), nx*ghosts, MPI_REAL, above, 0, &
                          n(:, 1 - ghosts:0), nx*ghosts, MPI_REAL, below, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE)
        call MPI_Sendrecv(n(:, 1:ghosts), nx*ghosts, MPI_REAL, below, 1, &
                          n(:, ny + 1:), nx*ghosts, MPI_REAL, above, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE)
    end subroutine

    subroutine advance()
        real, dimension(nx, ny) :: here, east, west, north, south, sources
        here = n(:, 1:ny)
        east = cshift(here, 1, 1)
        west = cshift(here, -1, 1)
        north = n(:, 2:ny + 1)
        south = n(:, 0:ny - 1)
        call random_number(sources)
        n(:, 1:ny) = here - (u(:, 1:ny, 1)*(east - west) + u(:, 1:ny, 2)*(north - south))/2 &
                     + diffusion*(east + west + north + south - 4*here) + 0.002*(sources - 0.5)
    end subroutine
end program
