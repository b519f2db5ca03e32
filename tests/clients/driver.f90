!> One variable serves seven ranks in turn. Rank 1 fails to open, 3 makes a mistake, and 5 a put that is in doubt.
program driver
    use headrace
    implicit none
    type(headrace_producer) :: out
    real :: x(4) = 1
    integer :: rank, n

    do rank = 0, 6
        call out%open(rank=merge(-7, rank, rank == 1))
        n = merge(0, 4, rank == 5)
        call out%put(merge(-1, 0, rank == 3), "x", 2*x(:n))
        call out%close()
        if (command_argument_count() > 0) call out%free()
    end do
end program
