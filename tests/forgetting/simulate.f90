!> As SIMULATE in test_running.py.
program simulate
    use, intrinsic :: iso_c_binding
    use headrace
    implicit none

    type(headrace_producer) :: out
    integer :: stat

    call out%open()
    call out%declare("s", tile=[4], target_after=2, targets=2)
    call out%forget(5, 4, stat=stat)
    if (stat /= HEADRACE_BAD_ARGUMENT) error stop
    call put(0, 30, 20)
    call put(15, 22, 99)
    call out%forget(22, 29)
    call put(22, 40, 99)
    call put(35, 50, 45)
    call out%forget(45_c_int64_t, 60)
    call put(49, 54, 99)
    call out%close()

contains

    subroutine put(first, after, bad_from)
        integer, intent(in) :: first, after, bad_from
        real(c_float) :: x(8)
        integer :: step
        do step = first, after - 1
            x = merge(1, 0, step >= bad_from)
            call out%put(step, "bad", x, kind="s")
        end do
    end subroutine
end program
