!> Rank 2 of the three that simulate.py describes.
program simulate
    use, intrinsic :: iso_c_binding
    use headrace
    implicit none

    interface
        subroutine usleep(microseconds) bind(c)
            import :: c_int
            integer(c_int), value :: microseconds
        end subroutine
    end interface

    type(headrace_producer) :: out
    integer(c_int32_t) :: n(12, 8)
    real(c_double) :: time
    integer :: pass, step, turn, box, cell

    call out%open()
    call out%declare("state", tile=[4, 4], halo=[1], periodic=[.true.], whole=.true., target_after=2, targets=3)
    do pass = 0, 1
        if (pass == 1) read (*, *)
        do step = 150*pass, 199
            if (step == 101) cycle
            time = step/4.0_c_double
            do turn = 0, 1
                box = mod(step/3 + turn, 2)
                n = reshape([((((4 + pass)*1000 + step)*2 + box)*100 + cell, cell=0, 95)], shape(n))
                call out%put(step, "n", n, "time", time, kind="state", origin=[0, 8*box])
            end do
            call usleep(20000)
        end do
    end do
    call out%close()
end program
